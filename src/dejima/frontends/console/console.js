// Text from the peer enters the page only as text nodes, never as markup.
const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 2500;
const MAX_OVERVIEW_AGE_MS = POLL_INTERVAL_MS + REQUEST_TIMEOUT_MS;
const CHART_DURATION_MS = 60000;
const SVG_TAGS = new Set(["svg", "line", "polyline", "rect", "text"]);
const REFUSAL_STATUSES = ["rejected", "unavailable", "overloaded", "invalid"];

let samples = [];
let overview = null;
let overviewTime = 0;
let sampleStart = null; // The overview and the time at which the next sample begins.
let isCurrent = false; // The latest request succeeded, and recently.
let isStandby = false;
let pollTimer = null;
let pollController = null;

const getElement = (id) => document.getElementById(id);
const setChildren = (id, children) => updateChildren(getElement(id), createElement("div", {}, ...children));
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const formatNumber = (value) => value?.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 }) ?? "–";
const formatDuration = (seconds) => `${formatNumber(seconds * 1000)} ms`;
const formatTime = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB");
const isReachable = (node) => ![...overview.status.unreachable_nodes, ...overview.status.silent_nodes].includes(node);
const hasWitnessMajority = () => 2 * overview.witnesses.filter(isReachable).length > overview.witnesses.length;

function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Replaces only the nodes that differ, so that the others keep the selection and the focus. */
function updateChildren(parent, source) {
  const children = [...source.childNodes];
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, child);
    else current.replaceWith(child);
  }
}

function isInUse(id) {
  const selection = getSelection();
  const hasSelection = !selection.isCollapsed && selection.containsNode(getElement(id), true);
  return hasSelection || getElement(id).contains(document.activeElement);
}

function createBadge(text, isHealthy) {
  if (!isCurrent) return createElement("span", { class: "muted" }, `? ${text}`);
  return createElement("span", { class: isHealthy ? "healthy" : "failed" }, `${isHealthy ? "●" : "✕"} ${text}`);
}

/** Interpolates a quantile in milliseconds. Returns null for an empty histogram. */
function estimateQuantile(bucketCounts, bounds, quantile) {
  let rank = sumValues(bucketCounts) * quantile;
  for (const [index, count] of bucketCounts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerBound = bounds[index - 1] ?? 0;
      return 1000 * (lowerBound + (((bounds[index] ?? lowerBound) - lowerBound) * rank) / count);
    }
    rank -= count;
  }
  return null;
}

/** Adds the interval since `previous`. No sample covers an outage or a restart. */
function addSample(previous, startTime) {
  const seconds = overview.time - previous.time;
  const getCounts = (status) => overview.bucket_counts[status].map((count, index) => count - previous.bucket_counts[status][index]);
  const [appliedCount, previousCount] = [overview, previous].map(({ status }) => status.counters.applied_transactions ?? 0);
  const [commitCounts, refusalCounts] = [getCounts("committed"), REFUSAL_STATUSES.flatMap(getCounts)];
  if (seconds <= 0 || Math.min(appliedCount - previousCount, ...commitCounts, ...refusalCounts) < 0) return;
  samples.push({
    startTime,
    endTime: overviewTime,
    commitRate: (appliedCount - previousCount) / seconds,
    refusalRate: sumValues(refusalCounts) / seconds,
    p50: estimateQuantile(commitCounts, overview.bucket_bounds, 0.5),
    p99: estimateQuantile(commitCounts, overview.bucket_bounds, 0.99),
  });
}

function listProblems() {
  return [...overview.problems, ...overview.status.unreachable_nodes.map((node) => `${node} is unreachable`)];
}

function describeState() {
  const { status } = overview;
  if (status.state !== "ready") return `${status.state} ${status.fence_reason || status.suspension}`.trim();
  if (!hasWitnessMajority()) return "no witness majority: shared writes fail";
  return listProblems().length ? "degraded: see the findings" : "ready";
}

function renderState() {
  const outage = overview ? `no answer since ${formatTime(overviewTime / 1000)}` : "no answer";
  let state = createElement("span", { class: "failed" }, `✕ unknown: ${outage}`);
  if (isStandby) state = createElement("span", { class: "secondary" }, "○ standby: open the console of the primary");
  if (isCurrent) state = createBadge(describeState(), describeState() === "ready");
  setChildren("state", getElement("sign-in").hidden ? [state] : []);
}

function renderSummary() {
  const status = isCurrent ? overview.status : null;
  const sample = isCurrent && samples.at(-1)?.endTime === sampleStart[1] ? samples.at(-1) : {};
  setChildren("peer", [`${overview.alliance} / ${overview.peer}`]);
  setChildren("witnesses", overview.witnesses.map(createNodeBadge));
  const figures = {
    "Commits per second": sample.commitRate,
    "p50 latency, ms": sample.p50,
    "p99 latency, ms": sample.p99,
    "Position": status?.position,
    "Undecided votes": status?.undecided_attempts.length,
    "Lock waits": status?.lock_waits.length,
  };
  setChildren("summary", Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, formatNumber(value)))));
}

function renderChart(id, primaryField, secondaryField) {
  const peak = Math.max(1, ...samples.flatMap((sample) => [sample[primaryField], sample[secondaryField]]));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / magnitude) * magnitude;
  const [left, right, now] = [50, getElement(id).clientWidth - 4, Date.now()];
  const getX = (time) => right - ((now - time) * (right - left)) / CHART_DURATION_MS;
  const getY = (value) => 150 - (140 * value) / maximum;
  const grid = [0, maximum / 2, maximum].flatMap((value) => [
    createElement("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
    createElement("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end", class: "muted" }, formatNumber(value)),
  ]);
  const createSeries = (field, className) => {
    const segments = [];
    let endTime = null;
    for (const sample of samples.filter((each) => each[field] !== null)) {
      if (sample.startTime !== endTime) segments.push([getX(sample.startTime), getY(sample[field])]);
      segments.at(-1).push(getX(sample.endTime), getY(sample[field]));
      endTime = sample.endTime;
    }
    return segments.map((points) => createElement("polyline", { points: points.join(" "), class: className }));
  };
  setChildren(id, [...grid, ...createSeries(secondaryField, "secondary"), ...createSeries(primaryField, "primary")]);
}

/** A peer that is not ready pings nobody, so it knows only of failures. */
function createNodeBadge(name) {
  if (overview.status.suspended_members.includes(name)) return createBadge(`${name}: suspended`, false);
  const isKnown = ["ready", "suspended"].includes(overview.status.state) || !isReachable(name);
  return isKnown ? createBadge(name, isReachable(name)) : createElement("span", { class: "muted" }, `? ${name}`);
}

function createRows(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, ...[cell].flat())));
  return [createRow("th", rows.length ? headings : ["None"]), ...rows.map((row) => createRow("td", row))];
}

const renderTable = (id, headings, rows) => setChildren(id, createRows(headings, rows));

function renderHealth() {
  const { status, members } = overview;
  const findings = [
    ...listProblems().map((text) => createElement("li", { class: "failed" }, text)),
    ...overview.notices.map((text) => createElement("li", {}, text)),
  ];
  const placeholder = createElement("li", { class: "muted" }, isCurrent ? "None" : "Unknown");
  setChildren("findings", isCurrent && findings.length ? findings : [placeholder]);
  const canCommit = status.state === "ready" && !status.database_problem && hasWitnessMajority();
  const canVote = (name) => isReachable(name) && !status.nodes_with_database_problem.includes(name);
  const isAvailable = (group) => (name) =>
    status.suspended_members.includes(name) ? overview.suspendable_members[group].includes(name) : canVote(name);
  const isWritable = (group) => canCommit && !status.groups[group] && members[group].every(isAvailable(group));
  const groups = Object.keys(members);
  setChildren("group-count", isCurrent ? [`${groups.filter(isWritable).length} of ${groups.length} take writes`] : []);
  renderTable("groups", ["Group", "Other members"], groups
    .sort((first, second) => isWritable(first) - isWritable(second))
    .map((group) => [createBadge(group, isWritable(group)), members[group].filter((name) => name !== overview.peer).map(createNodeBadge)]));
}

/** A list stands still while the operator selects text or has the focus in it, and then says so. */
function renderList(id, headings, rows) {
  const isPaused = isInUse(id);
  document.querySelector(`.resume[value="${id}"]`).hidden = !isPaused;
  if (!isPaused) renderTable(id, headings, rows);
}

function renderTransactions() {
  const headings = ["Time", "Transaction", "Status"];
  const describe = ({ time, transaction_id: id, status }) =>
    [formatTime(time), id ? createElement("button", { value: id }, id) : "(no id)", status];
  const formatLatency = (each) => createElement("span", {}, formatDuration(each.seconds));
  renderList("transactions", [...headings, "Latency"], overview.transactions.map((each) => [...describe(each), formatLatency(each)]));
  renderList("slow-transactions", [...headings, "Latency", "Slowest"],
    overview.slow_transactions.map((each) => [...describe(each), formatLatency(each), each.slowest_member ?? "–"]));
  renderList("refusals", [...headings, "Peer", "Message"],
    overview.refusals.map((each) => [...describe(each), each.error.peer, each.error.message]));
  setChildren("slow-limit", [`${formatDuration(overview.slow_write_seconds)} or more`]);
  renderTable("rejections", ["Count", "Code", "Rule"],
    overview.status.incoming_rejections.map(({ count, code, rule }) => [formatNumber(count), code, rule]));
}

function createMemberTable({ members, slowest_member: slowestMember }) {
  const formatReply = (seconds) => createElement("span", {}, seconds === null ? "none" : formatDuration(seconds));
  const rows = members.map((member) => [
    member.name === slowestMember ? createElement("span", { class: "secondary" }, `${member.name} (slowest)`) : member.name,
    ...[member.vote_seconds, member.added_seconds, member.confirmation_seconds].map(formatReply),
  ]);
  const table = createElement("table", {}, ...createRows(["Member", "Vote", "Added", "Confirmation"], rows));
  return createElement("div", { class: "overflow" }, table);
}

function renderTimeline(transactionId) {
  const transaction = overview.selected_transaction;
  if (!transaction) {
    const text = transactionId
      ? `${transactionId} is not among the last ${formatNumber(overview.retained_count)} outcomes of this peer's clients. ` +
        "It is older, still running, from another member's client or mistyped."
      : "Select a transaction.";
    return setChildren("timeline", [createElement("p", { class: "muted" }, text)]);
  }
  const { phases, seconds, error, pending_id: pendingId } = transaction;
  const spans = [{ name: "total", start_seconds: 0, seconds }, ...phases];
  const scale = 100 / Math.max(...spans.map((span) => span.start_seconds + span.seconds));
  const cause = error ? ` at ${error.peer}: ${error.message}` : "";
  setChildren("timeline", [
    createElement("p", {}, `${transaction.transaction_id} ${transaction.status}${cause}${pendingId ? " (first answered pending)" : ""}`),
    ...spans.map((span, index) => createElement("div", { class: "phase" },
      createElement("span", { class: "muted" }, span.name),
      createElement("svg", { height: 20, class: index ? "primary" : "muted" },
        createElement("rect", { x: `${span.start_seconds * scale}%`, width: `${Math.max(0.3, span.seconds * scale)}%`, height: 20, rx: 2 })),
      createElement("span", {}, formatDuration(span.seconds)))),
    ...(transaction.members.length ? [createMemberTable(transaction)] : []),
  ]);
}

function renderOverview() {
  renderState();
  getElement("dashboard").hidden = !overview || isStandby;
  if (!overview) return;
  samples = samples.filter(({ startTime }) => Date.now() - startTime <= CHART_DURATION_MS);
  renderSummary();
  renderHealth();
  renderChart("rate-chart", "commitRate", "refusalRate");
  renderChart("latency-chart", "p99", "p50");
  renderTransactions();
}

function stopPolling() {
  clearTimeout(pollTimer);
  pollController?.abort();
}

function signOut(message = "") {
  stopPolling();
  sessionStorage.removeItem("token");
  [overview, samples, isCurrent] = [null, [], false];
  for (const element of document.querySelectorAll("header span, main [id]")) element.replaceChildren();
  getElement("search").value = "";
  getElement("sign-in").hidden = false;
  getElement("sign-out").hidden = true;
  setChildren("error", [message]);
  renderOverview();
}

/** Refreshes the page now and then periodically, until the peer refuses the token. */
async function pollPeer() {
  const token = sessionStorage.getItem("token");
  if (token === null) return signOut();
  if (!/^[!-~]+$/.test(token)) return signOut("A token has only ASCII characters and no spaces. Paste it without quotation marks.");
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  stopPolling();
  const controller = (pollController = new AbortController());
  const transactionId = getElement("search").value.trim();
  if (isCurrent && Date.now() - overviewTime > MAX_OVERVIEW_AGE_MS) { // The browser suspended this tab.
    isCurrent = false;
    renderOverview();
  }
  try {
    const response = await fetch(`console/overview?${new URLSearchParams({ transaction: transactionId })}`, {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.any([controller.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
    });
    const body = await response.json();
    if (response.status === 401) return signOut(body.error.message);
    if (!response.ok) throw new Error(body.error.message, { cause: body.error.code });
    [overview, overviewTime] = [body, Date.now()];
    // A search also polls, and a shorter interval would distort the rates.
    if (!isCurrent || overviewTime - sampleStart[1] >= POLL_INTERVAL_MS) {
      if (isCurrent) addSample(...sampleStart);
      sampleStart = [overview, overviewTime];
    }
    [isCurrent, isStandby] = [true, false];
    setChildren("error", []);
    if (transactionId || !isInUse("timeline")) renderTimeline(transactionId);
  } catch (error) {
    if (controller.signal.aborted) return;
    [isCurrent, isStandby] = [false, error.cause === "not_primary"];
    setChildren("error", isStandby ? [] : [`Cannot refresh: ${error.message}`]);
  }
  pollTimer = setTimeout(pollPeer, POLL_INTERVAL_MS);
  renderOverview();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  event.target.reset();
  pollPeer();
});
getElement("sign-out").addEventListener("click", () => signOut());
getElement("search").addEventListener("input", pollPeer);
getElement("dashboard").addEventListener("click", ({ target }) => {
  if (target.matches(".resume")) {
    getSelection().removeAllRanges();
    document.activeElement.blur();
  } else if (target.matches("td button")) {
    getElement("search").value = target.value;
  } else {
    return;
  }
  renderTransactions();
  pollPeer();
});
document.addEventListener("visibilitychange", pollPeer);
pollPeer();
