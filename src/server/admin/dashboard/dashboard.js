// Polls the manager, and renders the problems, the overview and the view that the fragment of the URL names.
"use strict";

const POLL_INTERVAL_MS = 1000;
const SEARCH_DELAY_MS = 150;
const CHART_WINDOW_MS = 120_000;
const CHART_WIDTH = 119;
const CHART_HEIGHT = 40;
const MAX_PROBLEM_NODE_COUNT = 10;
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
let pollTimer;
let pollCount = 0;
let lastSuccessTime;
let failureMessage = "";
let shouldMoveFocus = false;

const getStateClass = (state) => STATE_CLASSES[state] ?? "failed";

// Returns the highest sample of the last CHART_WINDOW_MS.
function appendSample(name, value) {
  const now = Date.now();
  const samples = [...chartSamples[name].filter(({ time }) => time <= now && now - time <= CHART_WINDOW_MS), { time: now, value }];
  chartSamples[name] = samples;
  const peak = Math.max(...samples.map((sample) => sample.value));
  const points = samples.map(
    (sample) => `${CHART_WIDTH * (1 - (now - sample.time) / CHART_WINDOW_MS)},${1 + CHART_HEIGHT * (1 - sample.value / (peak || 1))}`,
  );
  getElement(`${name}-chart`).setAttribute("points", points.join(" "));
  return peak;
}

// The manager keeps no history, so a peak covers only the samples of this page.
function describePeak(name, peakText) {
  const sampledSeconds = Math.max(Math.ceil((Date.now() - chartSamples[name][0].time) / 1000), 1);
  return `peak ${peakText}, seen by this page in ${formatDuration(sampledSeconds)}`;
}

// The health covers only the redundancy, so it never appears without the problems.
function renderHealth({ health, problem_count: problemCount, worst_severity: severity }) {
  const problemSummary = `${formatQuantity(problemCount, "problem")}, worst: ${severity}`;
  setText("health", health);
  getElement("health").className = `badge ${health}`;
  setText("problem-count", problemSummary);
  getElement("problem-count").className = `badge ${severity}`;
  getElement("problem-count").hidden = problemCount === 0;
  document.title = problemCount === 0 ? `Twinblock: ${health}` : `Twinblock: ${problemSummary} (health ${health})`;
}

function renderCards(status) {
  setText("capacity", `${formatSize(status.used_bytes)} of ${formatSize(status.capacity_bytes)}`);
  getElement("capacity-bar").value = status.used_bytes / (status.capacity_bytes || 1);
  setText("capacity-detail", `${formatSize(status.provisioned_bytes)} provisioned`);

  const rebuild = status.rebuild;
  setText("rebuild", rebuild.state === "idle" ? "Idle" : `${Math.floor(100 * rebuild.completed_fraction)}%, ${rebuild.state}`);
  getElement("rebuild-bar").value = rebuild.completed_fraction;
  const details = [`${status.degraded_group_count} degraded, ${status.unavailable_group_count} unavailable`];
  if (rebuild.bytes_per_second > 0) details.push(`${formatSize(rebuild.bytes_per_second)}/s`);
  if (rebuild.remaining_seconds > 0) details.push(`${formatDuration(rebuild.remaining_seconds)} left`);
  if (rebuild.reason) details.push(rebuild.reason);
  if (status.pending_move_count > 0) details.push(`${status.pending_move_count} moves pending`);
  setText("rebuild-detail", details.join(" · "));

  // A manager that refuses to lead has no load.
  const { load = { read_iops: 0, write_iops: 0, p99_us: 0, max_latency_us: 0 } } = status;
  setText("iops", formatCount(getIops(load)));
  setText("iops-detail", `${formatCount(load.write_iops)} writes · ${describePeak("iops", formatCount(appendSample("iops", getIops(load))))}`);
  setText("p99", load.p99_us > 0 ? formatLatency(load.p99_us) : "No IO");
  setText("p99-detail", `longest ${formatLatency(load.max_latency_us)} · ${describePeak("p99", formatLatency(appendSample("p99", load.p99_us)))}`);
}

function createProblem(problem, isSelected) {
  const heading = createElement("p", "", createState(problem.severity), " ", createElement("strong", "", problem.description));
  const item = createElement("li", "", heading, createElement("p", "", problem.action));
  const volumeLinks = problem.volumes.map((name) => createVolumeLink(name));
  if (problem.volume_count > volumeLinks.length) {
    volumeLinks.splice(0, Infinity, createLink("volumes", { problem_id: problem.id }, `all ${formatCount(problem.volume_count)}`));
  }
  const nodeLinks =
    isSelected || problem.nodes.length <= MAX_PROBLEM_NODE_COUNT
      ? problem.nodes.map(createNodeLink)
      : [createLink("overview", { problem_id: problem.id }, `all ${formatCount(problem.nodes.length)} nodes`)];
  const linkLists = { Volumes: volumeLinks, Targets: problem.targets.map(createTargetLink), Nodes: nodeLinks };
  for (const [title, links] of Object.entries(linkLists)) {
    if (links.length > 0) item.append(createElement("p", "detail", `${title}: `, ...joinNodes(links)));
  }
  return item;
}

function renderProblems(status, { node, target, problem_id: problemId }) {
  const problems = status.problems.filter(
    (problem) =>
      (!node || problem.nodes.includes(node)) && (!target || problem.targets.includes(target)) && (!problemId || String(problem.id) === problemId),
  );
  getElement("problem-section").hidden = problems.length === 0;
  updateChildren(getElement("problems"), problems.map((problem) => createProblem(problem, Boolean(problemId))));
}

function createDrive(drive) {
  const stateClass = getStateClass(drive.state);
  const element = createElement("i", `drive ${stateClass}`, CLASS_SYMBOLS[stateClass]);
  element.style.setProperty("--used", `${drive.usedPercent}%`);
  element.title = `${drive.path}\n${drive.state}, ${drive.usedPercent}% used, ${drive.replicaCount} replicas`;
  return element;
}

function createTarget(target) {
  const state = target.cause === "none" ? target.state : target.cause.replace("target_", "").replace("_", " ");
  const label = state === "up" ? target.id : `${target.id} ${state}`;
  const link = createLink("volumes", { target: target.id }, label, createElement("div", "drives", ...target.drives.map(createDrive)));
  link.className = `target ${target.cause === "planned_stop" ? "moving" : getStateClass(target.state)}`;
  return link;
}

function createRacks(targets) {
  const racks = [...new Set(targets.map((target) => target.rack))].sort(compareNames);
  return racks.map((rack) => {
    const grid = createElement("div", "targets", ...targets.filter((target) => target.rack === rack).map(createTarget));
    const heading = racks.length > 1 || rack ? [createElement("h3", "", rack || "no rack")] : [];
    return createElement("div", "rack", ...heading, grid);
  });
}

function summarizeTarget({ id, state, cause, rack, drives }) {
  const summaries = drives.map((drive) => ({
    path: drive.path,
    state: drive.state,
    replicaCount: drive.replica_count,
    usedPercent: Math.round((100 * drive.used_bytes) / (drive.capacity_bytes || 1)),
  }));
  return { id, state, cause, rack, drives: summaries.sort((left, right) => compareNames(left.path, right.path)) };
}

function renderStatus(status) {
  renderHealth(status);
  const upCount = status.targets.filter((target) => target.state === "up").length;
  const retainedCount = status.retained_volume_count;
  const summaryParts = [
    `leader ${status.leader}`,
    `${upCount} of ${status.targets.length} targets up`,
    formatQuantity(status.volume_count - retainedCount, "volume"),
    ...(retainedCount > 0 ? [createLink("volumes", { deleted: true }, `${formatCount(retainedCount)} deleted but retained`)] : []),
    formatQuantity(status.attachment_count, "attachment"),
    formatQuantity(status.node_count, "connected node"),
  ];
  updateChildren(getElement("summary"), [createElement("span", "", ...joinNodes(summaryParts, " · "))]);
  renderCards(status);
  updateChildren(getElement("map"), createRacks(status.targets.map(summarizeTarget).sort((left, right) => compareNames(left.id, right.id))));
}

const VIEWS = new Map([
  ["overview", { sectionId: "overview", loadView: () => () => {} }],
  ["volumes", { sectionId: "list", loadView: loadList }],
  ["nodes", { sectionId: "list", loadView: loadList }],
  ["volume", { sectionId: "volume", loadView: loadVolume }],
  ["slow-requests", { sectionId: "slow-requests", loadView: loadSlowRequests }],
]);
const UNKNOWN_VIEW = { sectionId: "view-error", loadView: () => () => setText("view-error", "This address is not a page of the dashboard.") };

function parseLocation() {
  const [path, query] = (location.hash || "#/").split("?");
  return { view: path.replace(/^#\//, "") || "overview", parameters: Object.fromEntries(new URLSearchParams(query)) };
}

function showSection(view, sectionId) {
  for (const section of document.querySelectorAll(".view")) section.hidden = section.id !== sectionId;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#/${view}` ? "page" : null;
  getElement("problems").classList.toggle("compact", view !== "overview");
  document.querySelector("main").hidden = false;
  if (!shouldMoveFocus) return;
  shouldMoveFocus = false;
  getElement(sectionId).focus({ preventScroll: true });
  scrollTo(0, 0);
}

async function loadPage() {
  const { view, parameters } = parseLocation();
  let { sectionId, loadView } = VIEWS.get(view) ?? UNKNOWN_VIEW;
  // A deleted volume or a mistyped address does not make the status stale.
  const handleViewError = (error) => {
    if (![400, 404].includes(error.statusCode)) throw error;
    sectionId = "view-error";
    return () => setText(sectionId, error.message);
  };
  const [status, renderView] = await Promise.all([
    fetchJson("status"),
    Promise.resolve(loadView(view, parameters)).catch(handleViewError),
  ]);
  return () => {
    renderStatus(status);
    renderProblems(renderView() ?? status, parameters);
    showSection(view, sectionId);
  };
}

function renderFailure() {
  setText("error-message", failureMessage);
  const ageSeconds = Math.round((Date.now() - lastSuccessTime) / 1000);
  setText("data-age", failureMessage && lastSuccessTime ? `The data below is ${formatDuration(ageSeconds)} old.` : "");
  getElement("error").hidden = !failureMessage;
  document.querySelector("main").classList.toggle("stale", Boolean(failureMessage));
  if (!failureMessage) return;
  renderHealth({ health: "unknown", problem_count: 0, worst_severity: "none" });
  setText("summary", "");
}

// A call discards the replies of earlier ones.
async function pollManager() {
  const pollNumber = ++pollCount;
  clearTimeout(pollTimer);
  try {
    const renderPage = await loadPage();
    if (pollNumber !== pollCount) return;
    renderPage();
    failureMessage = "";
    lastSuccessTime = Date.now();
  } catch (error) {
    if (pollNumber !== pollCount) return;
    if (!(error instanceof RequestError)) console.error(error);
    failureMessage = error instanceof RequestError ? error.message : "This page cannot show the manager's answer. Reload it.";
  }
  renderFailure();
  pollTimer = setTimeout(pollManager, POLL_INTERVAL_MS);
}

function handleNavigation(event) {
  storeToken();
  shouldMoveFocus = Boolean(event);
  getElement("search").value = parseLocation().parameters.search ?? "";
  pollManager();
}

function handleSearch() {
  const { view, parameters } = parseLocation();
  history.replaceState(null, "", formatLocation(view, { ...parameters, search: getElement("search").value.trim(), offset: 0 }));
  ++pollCount;
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollManager, SEARCH_DELAY_MS);
}

function handleKey(event) {
  if (event.key !== "/" || event.target === getElement("search") || getElement("list").hidden) return;
  event.preventDefault();
  getElement("search").focus();
}

addEventListener("hashchange", handleNavigation);
addEventListener("keydown", handleKey);
getElement("search").addEventListener("input", handleSearch);
setInterval(renderFailure, POLL_INTERVAL_MS);
handleNavigation();
