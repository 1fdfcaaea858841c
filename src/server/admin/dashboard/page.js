// Formatting, DOM updates and requests. Text from the cluster reaches the page only as text nodes and titles.
"use strict";

const REQUEST_TIMEOUT_MS = 5000;
const TOKEN_PREFIX = "twinblock-read-";
const NEW_LINK_ADVICE = 'Run "twinblock cluster dashboard" for a new link.';
const FAILOVER_ADVICE = 'Check "twinblock cluster status". If another manager leads now, "twinblock cluster dashboard" gives a new link.';

const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const getElement = (id) => document.getElementById(id);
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
  updateChildren(getElement(id), [document.createTextNode(text)]);
}

const formatLocation = (view, parameters) => `#/${view}?${new URLSearchParams(parameters)}`;

function createLink(view, parameters, ...children) {
  const link = createElement("a", "", ...children);
  link.href = formatLocation(view, parameters);
  return link;
}

// A name can pass to another volume, so a link carries the id if that is known. The name of a deleted volume contains it.
function createVolumeLink(name, volumeId = name.split("~deleted-")[1]) {
  return createLink("volume", volumeId ? { name, volume_id: volumeId } : { name }, name);
}

const createNodeLink = (node) => createLink("volumes", { node }, node);
const createTargetLink = (target) => createLink("volumes", { target }, target);
const joinNodes = (nodes, separator = ", ") => nodes.flatMap((node) => [separator, node]).slice(1);

// Keeps the nodes that have not changed, so that the focus, selections and tooltips survive a poll.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (current.nodeName !== child.nodeName) {
      current.replaceWith(child);
    } else if (child.nodeType === Node.TEXT_NODE) {
      if (current.data !== child.data) current.data = child.data;
    } else if (!current.isEqualNode(child)) {
      for (const name of ["class", "href", "title"]) {
        if (child.hasAttribute(name)) current.setAttribute(name, child.getAttribute(name));
      }
      current.style.cssText = child.style.cssText;
      updateChildren(current, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

// Its message is a sentence for the user.
class RequestError extends Error {
  constructor(message, statusCode) {
    super(message);
    this.statusCode = statusCode;
  }
}

// The token arrives in the fragment, which a browser does not send, and is removed from the address bar.
function storeToken() {
  if (!location.hash.startsWith(`#${TOKEN_PREFIX}`)) return;
  sessionStorage.setItem("token", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}

async function fetchJson(path, parameters = {}) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  let response;
  let body;
  try {
    response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, { headers, signal });
    body = await response.json();
  } catch {
    let cause = "The manager cannot be reached.";
    if (response) cause = `The answer is not from a manager (HTTP status ${response.status}).`;
    if (signal.aborted) cause = `The manager has not answered within ${REQUEST_TIMEOUT_MS / 1000} seconds.`;
    throw new RequestError(`${cause} ${FAILOVER_ADVICE}`);
  }
  if (response.ok) return body;
  const advice = { 401: NEW_LINK_ADVICE, 403: NEW_LINK_ADVICE, 503: FAILOVER_ADVICE }[response.status] ?? "";
  throw new RequestError(`The manager refused the request: ${body.message}. ${advice}`.trim(), response.status);
}
