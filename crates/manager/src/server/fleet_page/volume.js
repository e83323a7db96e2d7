// The views of one volume and of a project's volumes.

import {
  createElement, createEventSection, createFigures, createLink, createNote, createSection, createState, createTable,
  formatCount, formatLatency, formatSize, getStateClass,
} from "./elements.js";

const OPERATIONS = ["read", "write", "flush"];
const MINUTE_MS = 60_000;
const CHART = { width: 600, height: 170, left: 70, top: 10, bottom: 145 };

/** Draws each sample as a level over its interval. An interval without requests stays empty. */
function createChart(title, samples, getValue, formatValue) {
  const { width, height, left, top, bottom } = CHART;
  const endMs = Math.max(Date.now(), samples.at(-1)?.time_ms ?? 0);
  const sampledMinutes = samples.length ? (endMs - samples[0].time_ms + samples[0].duration_ms) / MINUTE_MS : 0;
  const spanMinutes = [4, 20].find((minutes) => minutes >= sampledMinutes) ?? 60;
  const series = OPERATIONS.map((operation) => samples.filter((sample) => sample[operation].request_count > 0).map((sample) => [sample, getValue(sample[operation], sample)]));
  const maxValue = Math.max(1, ...series.flat().map(([, value]) => value));
  const getX = (timeMs) => left + (width - left - 15) * Math.max(0, 1 - (endMs - timeMs) / (spanMinutes * MINUTE_MS));
  const getY = (value) => bottom - ((bottom - top) * value) / maxValue;
  const grid = [0, maxValue / 2, maxValue].flatMap((value) => [
    createElement("line", { x1: left, x2: getX(endMs), y1: getY(value), y2: getY(value) }),
    createElement("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  const times = [4, 3, 2, 1, 0].map((quarters) => (quarters * spanMinutes) / 4).map((minutes) =>
    createElement("text", { x: getX(endMs - minutes * MINUTE_MS), y: height - 6, "text-anchor": "middle" }, minutes ? `−${minutes} min` : "now"));
  const paths = series.map((points, index) => {
    const levels = points.map(([sample, value]) => `M${getX(sample.time_ms - sample.duration_ms)} ${getY(value)}H${getX(sample.time_ms)}`);
    return createElement("path", { class: OPERATIONS[index], d: levels.join("") });
  });
  const legend = createElement("p", { class: "legend" }, OPERATIONS.map((operation) => createElement("span", { class: operation }, `— ${operation}`)));
  return createSection(title, false, createElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title }, grid, times, paths), legend);
}

function createReplicas(volume, { stages }, samples) {
  const formatStage = (node, stage) => {
    const info = stages.find((info) => info.node === node && info.stage === stage);
    return info ? formatLatency(info.p99_us) : "";
  };
  const rows = volume.replicas.map(({ node, state, rebuild_percent }) => [
    createLink("node", node),
    [createState(state), rebuild_percent === null ? "" : ` ${rebuild_percent}%`],
    ...["write_round_trip", "sync_round_trip", "link", "device_sync"].map((stage) => formatStage(node, stage)),
    `${samples.filter((sample) => sample.slowest_node === node).length} of ${samples.length}`,
  ]);
  const headings = ["Node", "State", "Write", "Sync", "Network", "Device sync", "Minutes as the slowest"];
  return createSection("Replicas, with their p99 in the last ten seconds", true, createTable(headings, rows, "It has none yet."));
}

export async function loadVolumeView(fetchJson, name) {
  const path = `volumes/${encodeURIComponent(name)}`;
  const [volume, statistics, { finding, samples }, events] = await Promise.all([
    fetchJson(path), fetchJson(`${path}/stats`), fetchJson(`${path}/history`), fetchJson("events", { volume: name, limit: 50 }),
  ]);
  const { read, write } = statistics.rates;
  const figures = createFigures([
    ["state", createState(volume.state)], [`of ${formatSize(volume.size_bytes)} used`, formatSize(volume.used_bytes)],
    ["writes/s", formatCount(write.requests_per_second)], ["reads/s", formatCount(read.requests_per_second)],
    [volume.uri ? "controller" : "controller (detached)", createLink("node", volume.controller)], ["evictions", formatCount(volume.eviction_count)],
  ]);
  const settings = [...Object.entries(volume.labels), ...Object.entries(volume.limits).filter(([, limit]) => limit !== null)];
  const reason = volume.reason ? createElement("p", { class: getStateClass(volume.state) }, volume.reason) : "";
  return [
    createSection(`Volume ${volume.name}`, true, figures, reason, createNote(settings.map((entry) => entry.join("=")).join(", "))),
    createSection("Where its time goes", true, createElement("p", { id: "finding" }, finding)),
    createChart("Requests per second", samples, (operation, sample) => (1000 * operation.request_count) / Math.max(sample.duration_ms, 1000), formatCount),
    createChart("Upper bound of the p99 latency", samples, (operation) => operation.p99_latency_bound_us, formatLatency),
    createReplicas(volume, statistics, samples),
    createEventSection(events),
  ];
}

export async function loadProjectView(fetchJson) {
  const [[{ name, usage }], volumes] = await Promise.all([fetchJson("projects"), fetchJson("volumes")]);
  const figures = createFigures([["volumes and images", formatCount(usage.volume_count)], ["provisioned", formatSize(usage.size_bytes)], ["snapshots", formatCount(usage.snapshot_count)]]);
  volumes.sort((first, second) => (first.state === "healthy") - (second.state === "healthy"));
  const rows = volumes.map((volume) => [createLink("volume", volume.name), createState(volume.state), formatSize(volume.size_bytes), volume.reason ?? ""]);
  return [createSection(`Project ${name}`, true, figures), createSection("Volumes", true, createTable(["Name", "State", "Size", "Reason"], rows, "It has none."))];
}
