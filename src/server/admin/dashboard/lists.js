// The views of volumes and nodes. The manager searches and pages, so their cost does not grow with the cluster.
"use strict";

const PAGE_SIZE = 50;
const MAX_NODE_LINK_COUNT = 3;

const getIops = (load) => (load ? load.read_iops + load.write_iops : 0);
const formatUsedSize = (volume) => (volume.used_bytes === undefined ? "unknown" : formatSize(volume.used_bytes));
const createState = (state) => createElement("span", `badge ${state}`, state);

// A phone omits the optional columns.
const LOAD_COLUMNS = [
  { title: "IOPS", className: "number", getCell: ({ load }) => formatCount(getIops(load)) },
  { title: "Bytes/s", className: "number optional", getCell: ({ load }) => formatSize(load?.bytes_per_second ?? 0) },
  { title: "p99", className: "number optional", getCell: ({ load }) => (load?.p99_us ? formatLatency(load.p99_us) : "") },
  { title: "Errors", className: "number optional", getCell: ({ load }) => formatCount(load?.errors ?? 0) },
];
const VOLUME_COLUMNS = [
  { title: "Volume", getCell: (volume) => createVolumeLink(volume.name, volume.volume_id) },
  { title: "Health", getCell: (volume) => createState(volume.health) },
  { title: "Nodes", getCell: createNodeLinks },
  { title: "Labels", className: "optional", getCell: (volume) => volume.labels.join(", ") },
  { title: "Used", className: "number optional", getCell: formatUsedSize },
  { title: "Size", className: "number optional", getCell: (volume) => formatSize(volume.size_bytes) },
  ...LOAD_COLUMNS,
];
const NODE_COLUMNS = [
  { title: "Node", getCell: (node) => createNodeLink(node.name) },
  { title: "State", getCell: (node) => createState(node.state) },
  { title: "Version", className: "optional", getCell: (node) => node.version },
  { title: "Attachments", className: "number", getCell: (node) => formatCount(node.attachment_count) },
  ...LOAD_COLUMNS,
];
const SLOW_REQUEST_COLUMNS = [
  { title: "Volume", getCell: (request) => createVolumeLink(request.volume, request.volume_id) },
  { title: "Node", className: "optional", getCell: (request) => createNodeLink(request.node) },
  { title: "Request", className: "optional", getCell: (request) => `${request.operation} ${formatSize(request.size_bytes)}` },
  { title: "Age", className: "number", getCell: (request) => formatDuration(Math.round(request.age_ms / 1000)) },
  { title: "Total", className: "number", getCell: (request) => formatLatency(request.latency_us) },
  ...["Throttle", "Network", "Queue", "Store", "Other"].map((title) => ({
    title,
    className: "number optional",
    getCell: (request) => formatLatency(request[`${title.toLowerCase()}_us`]),
  })),
  { title: "Target", getCell: (request) => request.target && createTargetLink(request.target) },
  { title: "Drive", className: "optional", getCell: (request) => request.drive_path },
  { title: "Message", className: "optional", getCell: (request) => request.message },
];

function renderTable(sectionId, columns, entries) {
  const createRow = (tag, getContent) => createElement("tr", "", ...columns.map((column) => createElement(tag, column.className ?? "", getContent(column))));
  updateChildren(getElement(`${sectionId}-head`), [createRow("th", (column) => column.title)]);
  updateChildren(getElement(`${sectionId}-rows`), entries.map((entry) => createRow("td", (column) => column.getCell(entry))));
}

function createNodeLinks({ name, volume_id: volumeId, nodes }) {
  const links = nodes.slice(0, MAX_NODE_LINK_COUNT).map(createNodeLink);
  if (nodes.length > links.length) links.push(createLink("volume", { name, volume_id: volumeId }, `${nodes.length - links.length} more`));
  return createElement("span", "", ...joinNodes(links));
}

function describeList(view, { node, target, deleted, problem_id: problemId }) {
  if (view === "nodes") return "Nodes";
  if (deleted === "true") return "Deleted volumes that are retained";
  if (node) return `Volumes attached by node ${node}`;
  if (target) return `Volumes with a replica on target ${target}`;
  return problemId ? "Volumes affected by the problem" : "Volumes";
}

function renderPageLinks(view, parameters, rowCount, totalCount) {
  const offset = Number(parameters.offset ?? 0);
  const range = rowCount === 0 ? "No matches" : `${formatCount(offset + 1)} to ${formatCount(offset + rowCount)} of ${formatCount(totalCount)}`;
  setText("list-range", range);
  for (const [id, linkOffset, isNeeded] of [
    ["previous-page", Math.max(offset - PAGE_SIZE, 0), offset > 0],
    ["next-page", offset + PAGE_SIZE, offset + rowCount < totalCount],
  ]) {
    getElement(id).href = formatLocation(view, { ...parameters, offset: linkOffset });
    getElement(id).hidden = !isNeeded;
  }
}

// Each loader returns the function that renders its view. That may return a status with only the problems of the view.
async function loadList(view, parameters) {
  const reply = await fetchJson(view, { ...parameters, limit: PAGE_SIZE });
  // The list has shrunk to end before this page.
  const lastPageOffset = Math.max(Math.ceil(reply.total_count / PAGE_SIZE) - 1, 0) * PAGE_SIZE;
  if (reply[view].length === 0 && Number(parameters.offset) > lastPageOffset) return loadList(view, { ...parameters, offset: lastPageOffset });
  return () => {
    setText("list-title", describeList(view, parameters));
    renderTable("list", view === "nodes" ? NODE_COLUMNS : VOLUME_COLUMNS, reply[view]);
    renderPageLinks(view, parameters, reply[view].length, reply.total_count);
  };
}

async function loadSlowRequests(view, parameters) {
  const reply = await fetchJson(view, { ...parameters, limit: PAGE_SIZE });
  return () => renderTable(view, SLOW_REQUEST_COLUMNS, reply.slow_requests);
}

const fetchVolume = (name) => fetchJson(`volumes/${encodeURIComponent(name)}`);

function describeRetention({ requires_manual_purge: requiresPurge, remaining_retention_seconds: seconds }) {
  return requiresPurge ? "retained until it is purged" : `retained for another ${formatDuration(seconds)}`;
}

function describeVolume(volume) {
  const targets = new Set(volume.groups.flatMap((group) => group.replicas.map((replica) => replica.target)));
  return {
    Protected: [volume.is_protected ? "yes" : "no"],
    Nodes: volume.attachments.map(({ node, mode }) => createElement("span", "", createNodeLink(node), ` (${mode})`)),
    Targets: [...targets].sort(compareNames).map(createTargetLink),
  };
}

// The page follows one volume through renames and its deletion. An address without an id gets that of the first reply.
async function loadVolume(view, parameters) {
  if (!parameters.name && !parameters.volume_id) throw new RequestError("The address names no volume.", 400);
  const volumeId = Number(parameters.volume_id) || (await fetchVolume(parameters.name ?? "")).volume_id;
  const [summary] = (await fetchJson("volumes", { volume_id: volumeId })).volumes;
  if (!summary) throw new RequestError(`Volume ${parameters.name ?? ""} with id ${volumeId} has been deleted.`, 404);
  const isRetained = summary.remaining_retention_seconds !== undefined;
  const [volume, status] = await Promise.all([isRetained ? null : fetchVolume(summary.name), fetchJson("status", { volume: summary.name })]);
  // The name has passed to another volume between the requests.
  if (volume && volume.volume_id !== volumeId) return loadVolume(view, { ...parameters, volume_id: volumeId });
  const fields = {
    Space: [`${formatUsedSize(summary)} used of ${formatSize(summary.size_bytes)}`],
    Copies: [String(summary.copy_count)],
    Labels: summary.labels,
    ...(volume ? describeVolume(volume) : { Deleted: [describeRetention(summary)] }),
  };
  const previousName = parameters.name?.split("~")[0];
  const isRenamed = previousName && previousName !== summary.name.split("~")[0];
  return () => {
    if (!parameters.volume_id) history.replaceState(null, "", formatLocation(view, { ...parameters, volume_id: volumeId }));
    setText("volume-title", `Volume ${summary.name}${isRenamed ? ` (renamed from ${previousName})` : ""}`);
    updateChildren(getElement("volume-fields"), Object.entries(fields).flatMap(([title, values]) => [
      createElement("dt", "", title),
      createElement("dd", "", ...(values.length > 0 ? joinNodes(values) : ["none"])),
    ]));
    return status;
  };
}
