// Polls /v1/status. Text from the cluster reaches the page only through textContent and title.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const CHART_SAMPLE_COUNT = 120;
const CHART_HEIGHT = 40;
const STATE_CLASSES = {
  up: "up",
  draining: "moving",
  drained: "moving",
  stopping: "moving",
  slow: "warning",
  hung: "warning",
  quarantined: "warning",
};
const CLASS_SYMBOLS = { up: "", moving: "↑", warning: "!", failed: "×" };

const chartSamples = { iops: [], p99: [] };
const renderedKeys = new Map();
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const getElement = (id) => document.getElementById(id);
const getStateClass = (state) => STATE_CLASSES[state] ?? "failed";
const formatCount = (count) => count.toLocaleString("en");
const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatLatency = (us) => (us < 1000 ? `${us} µs` : `${(us / 1000).toFixed(1)} ms`);

function formatSize(sizeBytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const index = Math.min(Math.floor(Math.log2(Math.max(sizeBytes, 1)) / 10), units.length - 1);
  return `${Number((sizeBytes / 1024 ** index).toPrecision(3))} ${units[index]}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function setText(id, text) {
  getElement(id).textContent = text;
}

// Rebuilds only on a change, so that tooltips and selections survive a poll.
function replaceIfChanged(id, model, createChildren) {
  const key = JSON.stringify(model);
  if (renderedKeys.get(id) !== key) getElement(id).replaceChildren(...createChildren(model));
  renderedKeys.set(id, key);
}

// Returns the highest sample.
function appendSample(name, value) {
  const samples = chartSamples[name];
  if (samples.push(value) > CHART_SAMPLE_COUNT) samples.shift();
  const peak = Math.max(...samples);
  const points = samples.map(
    (sample, index) => `${CHART_SAMPLE_COUNT - samples.length + index},${1 + CHART_HEIGHT * (1 - sample / (peak || 1))}`,
  );
  getElement(`${name}-chart`).setAttribute("points", points.join(" "));
  return peak;
}

function renderHealth(health) {
  setText("health", health);
  getElement("health").className = `badge ${health}`;
  document.title = `Twinblock: ${health}`;
}

function renderCards(status) {
  setText("capacity", `${formatSize(status.used_bytes)} of ${formatSize(status.capacity_bytes)}`);
  getElement("capacity-bar").value = status.used_bytes / (status.capacity_bytes || 1);
  setText("capacity-detail", `${formatSize(status.provisioned_bytes)} provisioned`);

  const rebuild = status.rebuild;
  const isRebuilding = rebuild.group_count > 0;
  setText("rebuild", isRebuilding ? `${Math.floor(100 * rebuild.completed_fraction)}% of ${formatQuantity(rebuild.group_count, "group")}` : "Idle");
  getElement("rebuild-bar").value = isRebuilding ? rebuild.completed_fraction : 0;
  const details = [`${status.degraded_group_count} degraded, ${status.unavailable_group_count} unavailable`];
  if (rebuild.bytes_per_second > 0) details.push(`${formatSize(rebuild.bytes_per_second)}/s, ${formatDuration(rebuild.remaining_seconds)} left`);
  if (status.pending_move_count > 0) details.push(`${status.pending_move_count} moves pending`);
  setText("rebuild-detail", details.join(" · "));

  const iops = status.replica_reads_per_second + status.replica_writes_per_second;
  setText("iops", formatCount(iops));
  setText("iops-detail", `${formatCount(status.replica_writes_per_second)} writes · 2-minute peak ${formatCount(appendSample("iops", iops))}`);
  setText("p99", iops > 0 ? formatLatency(status.p99_latency_us) : "No IO");
  setText("p99-detail", `2-minute peak ${formatLatency(appendSample("p99", status.p99_latency_us))}`);
}

function createProblem(problem) {
  const item = createElement("li", "", createElement("strong", "", problem.description), createElement("p", "", problem.action));
  const unlistedCount = problem.volume_count - problem.volumes.length;
  const suffix = unlistedCount > 0 ? ` and ${formatCount(unlistedCount)} more` : "";
  if (problem.volume_count > 0) item.append(createElement("p", "detail", `Volumes: ${problem.volumes.join(", ")}${suffix}`));
  return item;
}

function createDrive(drive) {
  const stateClass = getStateClass(drive.state);
  const element = createElement("i", `drive ${stateClass}`, CLASS_SYMBOLS[stateClass]);
  element.style.setProperty("--used", `${drive.usedPercent}%`);
  element.title = `${drive.path}\n${drive.state}, ${drive.usedPercent}% used, ${drive.replicaCount} replicas`;
  return element;
}

function createTarget(target) {
  const label = target.state === "up" ? target.id : `${target.id} ${target.state}`;
  return createElement("div", `target ${getStateClass(target.state)}`, label, createElement("div", "drives", ...target.drives.map(createDrive)));
}

function createRacks(targets) {
  const racks = [...new Set(targets.map((target) => target.rack))].sort(compareNames);
  return racks.map((rack) => {
    const grid = createElement("div", "targets", ...targets.filter((target) => target.rack === rack).map(createTarget));
    const heading = racks.length > 1 || rack ? [createElement("h3", "", rack || "no rack")] : [];
    return createElement("div", "rack", ...heading, grid);
  });
}

function summarizeTarget({ id, state, rack, drives }) {
  const summaries = drives.map((drive) => ({
    path: drive.path,
    state: drive.state,
    replicaCount: drive.replica_count,
    usedPercent: Math.round((100 * drive.used_bytes) / (drive.capacity_bytes || 1)),
  }));
  return { id, state, rack, drives: summaries.sort((left, right) => compareNames(left.path, right.path)) };
}

function renderStatus(status) {
  renderHealth(status.health);
  const upCount = status.targets.filter((target) => target.state === "up").length;
  setText("summary", [
    `leader ${status.leader}`,
    `${upCount} of ${status.targets.length} targets up`,
    formatQuantity(status.volume_count, "volume"),
    `${formatQuantity(status.attachment_count, "attachment")} on ${formatQuantity(status.node_count, "node")}`,
  ].join(" · "));
  renderCards(status);
  getElement("problem-section").hidden = status.problems.length === 0;
  replaceIfChanged("problems", status.problems, (problems) => problems.map(createProblem));
  replaceIfChanged("map", status.targets.map(summarizeTarget).sort((left, right) => compareNames(left.id, right.id)), createRacks);
}

// The token arrives in the fragment, which a browser does not send, and is removed from the address bar.
function getToken() {
  if (location.hash) {
    sessionStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem("token");
}

async function fetchStatus() {
  const token = getToken();
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch("v1/status", { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function pollStatus() {
  const main = document.querySelector("main");
  let errorMessage = "";
  try {
    renderStatus(await fetchStatus());
    main.hidden = false;
  } catch (error) {
    errorMessage = `No current status: ${error.message}. "twinblock cluster dashboard" prints a link to the leading manager.`;
    renderHealth("unknown");
  }
  setText("error", errorMessage);
  getElement("error").hidden = !errorMessage;
  main.classList.toggle("stale", Boolean(errorMessage));
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
