// The views of the whole cluster and of one node.

import {
  createElement, createEventSection, createFigures, createLink, createNote, createSection, createState, createTable,
  formatCount, formatDuration, formatLatency, formatLocation, formatSize, getStateClass,
} from "./elements.js";

const DAY_SECONDS = 86400;
const FULLEST_DISK_COUNT = 10;

// `space` is a disk or the cluster's status.
const getFill = (space) => (space.capacity_bytes ? 1 - space.available_bytes / space.capacity_bytes : 0);
const getSecondsLeft = (space) => (space.growth_bytes_per_day ? (DAY_SECONDS * space.available_bytes) / space.growth_bytes_per_day : Infinity);
const formatFill = (space) => `${Math.round(100 * getFill(space))}%`;

function createForecast(space) {
  const seconds = getSecondsLeft(space);
  const text = seconds === Infinity ? "no growth seen" : formatDuration(seconds);
  return createElement("span", { class: seconds < 7 * DAY_SECONDS ? "warning" : "" }, text);
}

function createSummary({ volumes, replicas, controllers, managers, ...status }) {
  const describeNodes = (label, { up, down }) => [label, `${formatCount(up)} of ${formatCount(up + down)}`, down ? "bad" : ""];
  return createSection(`Cluster, led by ${status.leader}`, true, createFigures([
    ["volumes healthy", formatCount(volumes.healthy)],
    ["degraded", formatCount(volumes.degraded), volumes.degraded ? "warning" : ""],
    ["unavailable", formatCount(volumes.unavailable), volumes.unavailable ? "bad" : ""],
    describeNodes("replica nodes up", replicas),
    describeNodes("controller nodes up", controllers),
    describeNodes("managers up", managers),
    [`of ${formatSize(status.capacity_bytes)} used`, formatFill(status)],
    ["until full", createForecast(status)],
  ]));
}

function createOmissionNote(items, count) {
  return count > items.length ? createNote(`${formatCount(count - items.length)} more volumes are not listed.`) : "";
}

function createProblems({ problems, problem_count }) {
  // A lost rack has a row for each of its nodes, which would hide everything else.
  const groups = Map.groupBy(problems, (problem) => (problem.state === "down" && problem.rack ? `rack ${problem.rack}` : problem));
  const rows = [...groups].map(([key, [first, ...others]]) => {
    const createSubject = ({ subject, node, volume }) =>
      node || volume ? createElement("a", { href: node ? formatLocation("node", node) : formatLocation("volume", volume) }, subject) : subject;
    if (others.length === 0) return [createSubject(first), createState(first.state), first.reason];
    return [key, createState("down"), [`${others.length + 1} of its nodes send no heartbeats, such as `, createLink("node", first.node)]];
  });
  const table = createTable(["What", "State", "Why, and what to do"], rows, "Nothing needs attention.");
  return createSection("Needs attention", true, table, createOmissionNote(problems, problem_count));
}

/** One tile stands for a host's nodes, and is filled as far as its fullest disk. */
function createTile(host, nodes, slowNodes) {
  const listStates = (node) => [node.state, ...node.disks.map((disk) => disk.state), ...(slowNodes.has(node.name) ? ["slow"] : [])];
  const getRank = (node) => Math.max(...listStates(node).map((state) => ["good", "warning", "bad"].indexOf(getStateClass(state))));
  const worst = nodes.toSorted((first, second) => getRank(second) - getRank(first) || second.disks.length - first.disks.length)[0];
  const [className, symbol] = [["good", ""], ["warning", "!"], ["bad", "×"]][getRank(worst)];
  const fill = Math.round(100 * Math.max(0, ...nodes.flatMap((node) => node.disks).map(getFill)));
  const title = [`${host}: ${fill}% used`, ...nodes.map((node) => `${node.name}: ${[...new Set(listStates(node))].join(", ")}`)].join("\n");
  const tile = createElement("a", { class: `tile ${className}`, href: formatLocation("node", worst.name), title, "aria-label": title }, symbol);
  tile.style.setProperty("--fill", symbol ? "0%" : `${fill}%`);
  return tile;
}

function createRacks({ nodes, status }) {
  const slowNodes = new Set(status.slow.map((slow) => slow.node));
  const { compare } = new Intl.Collator("en", { numeric: true });
  const groupBy = (items, getKey) => [...Map.groupBy(items, getKey)].sort(([first], [second]) => compare(first, second));
  // A rack's name has no space, and a rack of one host needs no row.
  const hostCounts = new Map(groupBy(nodes, (node) => node.rack ?? "").map(([rack, members]) => [rack, new Set(members.map((node) => node.host)).size]));
  const getRow = (node) => (node.rack && hostCounts.get(node.rack) > 1 ? node.rack : "~ other hosts");
  const rows = groupBy(nodes, getRow).sort(([first], [second]) => first.startsWith("~") - second.startsWith("~")).map(([rack, members]) => {
    const tiles = groupBy(members, (node) => node.host).map(([host, hostNodes]) => createTile(host, hostNodes, slowNodes));
    return createElement("div", { class: "rack" }, createElement("span", {}, rack.replace("~ ", "")), createElement("span", { class: "tiles" }, tiles));
  });
  return createSection("Racks", true, createNote("Each tile is a host, filled as far as its fullest disk. ! needs attention, and × is down or has a failed disk."), rows);
}

function createRepairs({ repairs, repair_count }) {
  const rows = repairs.map(({ volume, node, percent, remaining_ms }) => [
    createLink("volume", volume), createLink("node", node), `${percent}%`, remaining_ms === null ? "unknown" : formatDuration(remaining_ms / 1000),
  ]);
  const table = createTable(["Volume", "New copy on", "Done", "Remaining"], rows, "No replica is being rebuilt.");
  return createSection(`Repairs (${formatCount(repair_count)})`, false, table, createOmissionNote(repairs, repair_count));
}

function createSlowestVolumes(volumes) {
  const rows = volumes.map((load) => [createLink("volume", load.volume), formatCount(load.writes_per_second), formatLatency(load.mean_latency_us)]);
  return createSection("Slowest volumes", false, createTable(["Volume", "Writes/s", "Mean latency"], rows, "No volume is being written."));
}

function createFullestDisks(nodes) {
  const disks = nodes.flatMap((node) => node.disks).filter((disk) => disk.state !== "down" && disk.capacity_bytes);
  disks.sort((first, second) => getSecondsLeft(first) - getSecondsLeft(second) || getFill(second) - getFill(first));
  const rows = disks.slice(0, FULLEST_DISK_COUNT).map((disk) => [createLink("node", disk.node), formatFill(disk), formatSize(disk.available_bytes), createForecast(disk)]);
  return createSection("Disks that will be full first", false, createTable(["Node", "Used", "Free", "Until full"], rows, "No disk has reported."));
}

export async function loadFleetView(fetchJson) {
  const overview = await fetchJson("overview");
  return [
    createSummary(overview.status), createProblems(overview), createRepairs(overview), createSlowestVolumes(overview.slowest_volumes),
    createFullestDisks(overview.nodes), createRacks(overview),
  ];
}

export async function loadNodeView(fetchJson, name) {
  const [node, status, events] = await Promise.all([
    fetchJson(`nodes/${encodeURIComponent(name)}`), fetchJson("status"), fetchJson("events", { node: name, limit: 50 }),
  ]);
  const figures = createFigures([
    ["state", createState(node.state)], ["role", node.role], ["host", node.host], ["rack", node.rack ?? "none"],
    ["volumes", formatCount(node.volume_count)], ["version", node.version ?? "unknown"],
  ]);
  const slowParts = status.slow.filter((slow) => slow.node === name);
  const slowness = slowParts.map((slow) => `${slow.disk ?? "It"} is slow: ${slow.reason}`);
  const getDiskState = (disk) => (disk.state === "healthy" && slowParts.some((slow) => slow.disk === disk.path) ? "slow" : disk.state);
  const warnings = [node.refusal ?? [], slowness].flat().map((text) => createElement("p", { class: "warning" }, text));
  const disks = node.disks.map((disk) => [
    disk.path, createState(getDiskState(disk)), `${formatFill(disk)} of ${formatSize(disk.capacity_bytes)}`, createForecast(disk), formatCount(disk.replica_count), disk.reason ?? "",
  ]);
  const table = createTable(["Path", "State", "Used", "Until full", "Replicas", "Reason"], disks, "It has none.");
  return [createSection(`Node ${node.name}`, true, figures, warnings), createSection("Disks", true, table), createEventSection(events)];
}
