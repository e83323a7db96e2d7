// Signs in, chooses the view from the location, and refreshes it. The page sends only GET requests.

import { createElement, formatLocation } from "./elements.js";
import { loadFleetView, loadNodeView } from "./fleet.js";
import { loadProjectView, loadVolumeView } from "./volume.js";

const REFRESH_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 10_000;
const TOKEN_KEY = "pipevol-token";

const [main, search, signIn, signOut, errorNote, updatedNote] = ["main", "#search", "#sign-in", "#sign-out", "#error", "#updated"].map((selector) => document.querySelector(selector));
// Only the latest refresh may change the page.
let refreshCount = 0;
let refreshTimer;

async function fetchResponse(path, parameters) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(`/v1/${path}?${new URLSearchParams(parameters)}`, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (response.status !== 200) throw Object.assign(new Error(body.message), { code: body.code });
  return { body, nextCursor: response.headers.get("Pipevol-Next-After") };
}

/** Returns every page of a list, unless `parameters` has a limit. */
async function fetchJson(path, parameters = {}) {
  const { body, nextCursor } = await fetchResponse(path, parameters);
  return nextCursor === null || parameters.limit ? body : body.concat(await fetchJson(path, { ...parameters, after: nextCursor }));
}

function loadView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has("volume")) return loadVolumeView(fetchJson, parameters.get("volume"));
  if (parameters.has("node")) return loadNodeView(fetchJson, parameters.get("node"));
  return loadFleetView(fetchJson).catch((error) => (error.code === "permission_denied" ? loadProjectView(fetchJson) : Promise.reject(error)));
}

function showSections(sections) {
  const offsets = [...main.querySelectorAll(".rows")].map((rows) => rows.scrollTop);
  main.replaceChildren(...sections);
  main.querySelectorAll(".rows").forEach((rows, index) => (rows.scrollTop = offsets[index] ?? 0));
  updatedNote.textContent = `Updated at ${new Date().toLocaleTimeString()}`;
}

async function refreshView() {
  const refreshNumber = ++refreshCount;
  const isSignedIn = sessionStorage.getItem(TOKEN_KEY) !== null;
  clearTimeout(refreshTimer);
  [signIn.hidden, search.hidden, signOut.hidden, updatedNote.hidden] = [isSignedIn, !isSignedIn, !isSignedIn, !isSignedIn];
  if (!isSignedIn) return main.replaceChildren();
  // A tab in the background costs the manager nothing.
  if (document.hidden) return;
  const { sections, error } = await loadView().then((sections) => ({ sections }), (error) => ({ error }));
  if (refreshNumber !== refreshCount) return;
  [errorNote.hidden, errorNote.textContent] = [!error, error?.message];
  main.classList.toggle("outdated", Boolean(error));
  if (sections) showSections(sections);
  if (error?.code === "unauthenticated") return endSession();
  refreshTimer = setTimeout(refreshView, REFRESH_INTERVAL_MS);
}

function endSession() {
  sessionStorage.removeItem(TOKEN_KEY);
  refreshView();
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, signIn.elements.token.value.trim());
  signIn.reset();
  refreshView();
});
search.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = formatLocation("volume", search.elements.volume.value.trim());
  search.reset();
});
search.addEventListener("input", async () => {
  const volumes = await fetchJson("volumes", { after: search.elements.volume.value, limit: 20 }).catch(() => []);
  search.querySelector("datalist").replaceChildren(...volumes.map((volume) => createElement("option", { value: volume.name })));
});
signOut.addEventListener("click", endSession);
document.addEventListener("visibilitychange", refreshView);
addEventListener("hashchange", () => {
  main.replaceChildren();
  refreshView();
});
refreshView();
