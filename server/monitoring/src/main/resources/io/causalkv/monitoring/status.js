// Renders status.json. All text is inserted as text nodes, never as markup.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const HISTORY_LENGTH = 120;
const NODE_STATES = ["serving", "catching_up", "isolated", "unreachable"];

const histories = { requests: [], refusals: [], lag: [] };
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => compactFormat.format(Math.round(value));
const formatState = (state) => state.replace("_", " ");
const formatMillis = (millis) => (millis < 1000 ? `${millis} ms` : `${(millis / 1000).toFixed(1)} s`);
const formatLatency = (millis) => (millis === null ? "–" : `${millis.toFixed(1)} ms`);
const formatGigabytes = (byteCount) => `${(byteCount / 1e9).toFixed(2)} GB`;

// Rounds down, so that only a share of exactly 1 is shown as 100%.
const formatShare = (share) => (share === 1 ? "100%" : `${(Math.floor(share * 1000) / 10).toFixed(1)}%`);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createBadge(state) {
  return createElement("span", `badge ${state}`, formatState(state));
}

function renderSummary(state, headline, explanation) {
  getElement("summary").className = state;
  // Screen readers announce each change of these elements.
  for (const [id, text] of [["headline", headline], ["explanation", explanation]]) {
    if (getElement(id).textContent !== text) getElement(id).textContent = text;
  }
  document.title = `${headline} · causalkv`;
}

function renderShareTile(id, share) {
  const tile = getElement(id);
  tile.className = share === 1 ? "up" : share > 0.5 ? "degraded" : "down";
  tile.querySelector("strong").textContent = formatShare(share);
  tile.querySelector("progress").value = share;
}

function renderHistoryTile(id, value, text) {
  const history = histories[id];
  history.push(value);
  history.splice(0, history.length - HISTORY_LENGTH);
  const values = history.length === 1 ? [value, value] : history;
  const maximum = Math.max(1, ...values);
  const points = values.map((sample, index) => `${(100 * index) / (values.length - 1)},${30 - (28 * sample) / maximum}`);
  const tile = getElement(id);
  tile.querySelector("strong").textContent = text;
  tile.querySelector("polyline").setAttribute("points", points.join(" "));
  tile.querySelector("polygon").setAttribute("points", `0,30 ${points.join(" ")} 100,30`);
}

function createSiteCard(site) {
  const nodes = Object.entries(site.node_counts).flatMap(([state, count]) =>
    Array.from({ length: count }, () => createElement("i", `node ${state}`)),
  );
  const nodeGrid = createElement("div", "nodes", ...nodes);
  nodeGrid.title = Object.entries(site.node_counts)
    .map(([state, count]) => `${count} ${formatState(state)}`)
    .join(", ");
  const load = site.load;
  const figures = [
    ["Nodes", `${site.node_counts.serving ?? 0} of ${nodes.length}`],
    ["Redis", site.redis_session && formatState(site.redis_session)],
    ["Requests/s", load && formatCount(load.requests_per_second)],
    ["Refusals/s", load && formatCount(load.refusals_per_second)],
    ["Lag", load && formatMillis(load.frontier_lag_millis)],
  ].flatMap(([label, text]) => [createElement("dt", "", label), createElement("dd", "", text ?? "–")]);
  return createElement(
    "article",
    `site ${site.health}`,
    createElement("h4", "", site.name, createBadge(site.health)),
    createElement("p", "region", site.region),
    nodeGrid,
    createElement("dl", "", ...figures),
  );
}

function createGroupPanel(name, health, sites) {
  const upCount = sites.filter((site) => site.health !== "down").length;
  const panel = createElement(
    "section",
    `group ${health}`,
    createElement("h3", "", name, createElement("span", "", `${upCount} of ${sites.length} sites up`)),
    createElement("div", "sites", ...sites.map(createSiteCard)),
  );
  panel.style.setProperty("--site-count", sites.length);
  return panel;
}

function renderGroups(status) {
  const panels = status.failure_groups.map((group) =>
    createGroupPanel(group.name, group.health, status.sites.filter((site) => group.sites.includes(site.name))),
  );
  const independentSites = status.sites.filter((site) => site.failure_groups.length === 0);
  if (independentSites.length > 0) panels.push(createGroupPanel("Independent sites", "", independentSites));
  getElement("groups").replaceChildren(...panels);
}

function createProblemRow(node) {
  const catchUpCell = createElement("td", node.state);
  if (node.catch_up) {
    const progress = createElement("progress", "");
    const { current_shard_count: currentCount, shard_count: shardCount, copied_row_count: rowCount } = node.catch_up;
    progress.value = currentCount / shardCount;
    catchUpCell.append(progress, `${currentCount} of ${shardCount} shards`);
    if (rowCount > 0) catchUpCell.append(`, ${formatCount(rowCount)} rows in current transfers`);
  }
  const cells = [createElement("td", "", node.name), createElement("td", "", createBadge(node.state)), catchUpCell];
  return createElement("tr", "", ...cells);
}

function createNoteRow(text, columnCount = 3) {
  const cell = createElement("td", "muted", text);
  cell.colSpan = columnCount;
  return createElement("tr", "", cell);
}

function renderProblemNodes(status) {
  const rows = status.problem_nodes.map(createProblemRow);
  const omittedCount = status.problem_node_count - rows.length;
  if (omittedCount > 0) rows.push(createNoteRow(`and ${omittedCount} more`));
  if (rows.length === 0) rows.push(createNoteRow("None"));
  getElement("problem-nodes").replaceChildren(...rows);
}

function renderKeyspaces(keyspaces) {
  const createShareCell = (share) => createElement("td", share < 1 ? "number degraded" : "number", formatShare(share));
  const rows = Object.entries(keyspaces).map(([name, shares]) =>
    createElement("tr", "", createElement("td", "", name), createShareCell(shares.readable), createShareCell(shares.writable)),
  );
  getElement("keyspaces").replaceChildren(...rows);
}

function createRow(labels, numbers) {
  return createElement(
    "tr",
    "",
    ...labels.map((label) => createElement("td", "label", ...[label].flat())),
    ...numbers.map((text) => createElement("td", "number", text)),
  );
}

function renderRows(id, rows, columnCount) {
  getElement(id).replaceChildren(...(rows.length > 0 ? rows : [createNoteRow("None", columnCount)]));
}

function createSpeedRow({ name, state, slow, requests_per_second: requestsPerSecond, speed }) {
  return createRow(
    [name, slow ? [createBadge(state), " ", createBadge("slow")] : createBadge(state)],
    [
      formatCount(requestsPerSecond),
      ...[speed.read_p99_millis, speed.write_p99_millis, speed.log_write_millis].map(formatLatency),
      `${Math.round(100 * speed.stalled_share)}%`,
      formatMillis(speed.replication_lag_millis),
      ...[speed.store_bytes, speed.free_bytes].map(formatGigabytes),
    ],
  );
}

function renderActivity(activity) {
  const nodeRows = activity.nodes.map(createSpeedRow);
  const omittedCount = activity.node_count - nodeRows.length;
  if (omittedCount > 0) nodeRows.push(createNoteRow(`and ${omittedCount} more with less lag`, 10));
  renderRows("node-speeds", nodeRows, 10);
  const wait = activity.frontier_wait;
  getElement("frontier-wait").textContent = wait
    ? `The frontier waits longest for the writes of ${wait.origin} at ${wait.receiver}: ${formatMillis(wait.lag_millis)}.`
    : "";
  for (const name of ["keys", "keyspaces", "users"]) {
    renderRows(`busiest-${name}`, activity[name].map((rate) => createRow([rate.name], [compactFormat.format(rate.requests_per_second)])), 2);
  }
  const slowRows = activity.slow_requests.map(({ node, request }) =>
    createRow([request.kind, request.key ?? `(in ${request.keyspace})`, node], [formatMillis(request.duration_millis), `${request.age_seconds} s`]),
  );
  renderRows("slow-requests", slowRows, 5);
}

function renderStatus(status) {
  const time = new Date().toLocaleTimeString();
  getElement("identity").textContent =
    `cluster ${status.cluster_id} · map epoch ${status.epoch} · seen from ${status.observer} at ${time}`;
  renderSummary(status.health, status.headline, status.explanation);
  renderShareTile("readable", status.availability.readable);
  renderShareTile("writable", status.availability.writable);
  const load = status.load;
  renderHistoryTile("requests", load.requests_per_second, formatCount(load.requests_per_second));
  renderHistoryTile("refusals", load.refusals_per_second, formatCount(load.refusals_per_second));
  renderHistoryTile("lag", load.frontier_lag_millis, formatMillis(load.frontier_lag_millis));
  renderGroups(status);
  renderProblemNodes(status);
  renderKeyspaces(status.availability.keyspaces);
  renderActivity(status.activity);
  getElement("content").hidden = false;
}

async function refreshStatus() {
  try {
    // Resolving against the origin drops credentials in the address, with which fetch refuses a URL.
    const url = new URL(getElement("all-nodes").checked ? "status-all-nodes.json" : "status.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    renderStatus(await response.json());
  } catch (error) {
    renderSummary("stale", "This node does not answer", `The figures are out of date (${error.message}). Any other node serves this page too.`);
  }
}

async function pollStatus() {
  if (!document.hidden) await refreshStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("legend").append(
  ...NODE_STATES.map((state) => createElement("li", "", createElement("i", `node ${state}`), formatState(state))),
);
pollStatus();
