// Polls the member's status and draws it. Everything that comes from the member is set as text.
"use strict";

const PLOT_SECONDS = 120;
const samples = []; // The statuses of the last PLOT_SECONDS, oldest first.

const byId = (id) => document.getElementById(id);
const setText = (id, text) => (byId(id).textContent = text);
const whole = (value) => Math.round(Number(value)).toLocaleString("en-US");
const uptime = (status) => status.process.uptime_seconds;
const milliseconds = (value) => (value === null ? "idle" : `${value.toFixed(1)} ms`);

function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${units[power]}`;
}

function span(seconds) {
  const units = [["days", 86400], ["hours", 3600], ["minutes", 60]];
  const [name, length] = units.find((unit) => seconds >= 2 * unit[1]) ?? ["s", 1];
  return `${whole(seconds / length)} ${name}`;
}

function perSecond(before, after, read) {
  return (Number(read(after) ?? 0) - Number(read(before) ?? 0)) / (uptime(after) - uptime(before));
}

// The bound, in ms, of the bucket that holds this fraction of the commits between two statuses.
function quantile(before, after, fraction) {
  const { counts, bounds_seconds: bounds } = after.commit_latency;
  const added = counts.map((count, bucket) => count - before.commit_latency.counts[bucket]);
  let rank = fraction * added.reduce((sum, count) => sum + count, 0);
  if (rank === 0) return null;
  const bucket = added.findIndex((count) => (rank -= count) <= 0);
  return 1000 * (bounds[bucket] ?? bounds.at(-1));
}

function interval(before, after) {
  const transactions = ({ counters }) => counters.transactions_committed ?? counters.transactions_ordered;
  const blocks = ({ counters }) => counters.versions_committed ?? counters.blocks_ordered;
  return {
    age: uptime(samples.at(-1)) - uptime(after),
    rate: perSecond(before, after, transactions),
    blocks: perSecond(before, after, blocks),
    p50: quantile(before, after, 0.5),
    p99: quantile(before, after, 0.99),
  };
}

function plot(id, points, series) {
  const shape = (tag, attributes, text = "") => {
    const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
    for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
    made.textContent = text;
    return made;
  };
  const highest = Math.max(2, ...points.flatMap((point) => series.map((name) => point[name] ?? 0)));
  const step = 2 * 10 ** Math.floor(Math.log10(highest / 2));
  const top = Math.ceil(highest / step) * step;
  const x = (age) => 515 - (age / PLOT_SECONDS) * 450;
  const y = (value) => 128 - (value / top) * 118;
  const grid = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: x(PLOT_SECONDS), x2: x(0), y1: y(value), y2: y(value) }),
    shape("text", { x: 58, y: y(value) + 4, "text-anchor": "end" }, whole(value)),
  ]);
  const lines = series.map((name) => {
    const moves = points.map((point, index) => {
      if (point[name] === null) return "";
      const joined = index > 0 && points[index - 1][name] !== null;
      return `${joined ? "L" : "M"}${x(point.age)} ${y(point[name])}h0`;
    });
    return shape("path", { d: moves.join("") });
  });
  byId(id).replaceChildren(
    ...grid,
    shape("text", { x: x(PLOT_SECONDS), y: 146 }, `${span(PLOT_SECONDS)} ago`),
    shape("text", { x: x(0), y: 146, "text-anchor": "end" }, "now"),
    ...lines,
  );
}

function showState(state, reason) {
  const good = ["serving", "ordering", "standby"].includes(state);
  const bad = ["halting", "halted", "disk_full", "stranded", "stalled", "unreachable"].includes(state);
  setText("state", state.replace("_", " "));
  byId("state").className = good ? "good" : bad ? "bad" : "wait";
  byId("reason-box").hidden = !reason;
  setText("reason", reason);
}

function showTraffic() {
  const points = samples.slice(1).map((after, index) => interval(samples[index], after));
  plot("rate-plot", points, ["rate"]);
  plot("latency-plot", points, ["p50", "p99"]);
  const recent = points.length ? interval(samples.at(-6) ?? samples[0], samples.at(-1)) : null;
  setText("rate", recent ? whole(recent.rate) : "…");
  setText("blocks", recent ? `in ${whole(recent.blocks)} blocks` : "");
  setText("p99", samples.at(-1).stall ? "stalled" : recent ? milliseconds(recent.p99) : "…");
  setText("p50", recent?.p50 ? `median ${milliseconds(recent.p50)}` : "");
}

function showSync(sync) {
  byId("sync-box").hidden = !sync;
  if (!sync) return;
  const amount = (value) => (sync.unit === "bytes" ? size(value) : `${whole(value)} ${sync.unit}`);
  const left = sync.seconds_left === undefined ? "" : `, ${span(sync.seconds_left)} left`;
  byId("sync-bar").value = sync.done / Math.max(1, sync.total);
  setText("sync", `${sync.phase}: ${amount(sync.done)} of ${amount(sync.total)}, ${amount(sync.per_second)} a second${left}`);
}

function storeTile(store, committed) {
  const ahead = Number(store.synced ?? -1) - Number(committed ?? -1);
  let standing = ahead === 0 ? "committed" : `${whole(Math.abs(ahead))} ${ahead > 0 ? "ahead" : "behind"}`;
  if (store.synced === undefined) standing = "nothing synced";
  const tile = element("div", "", store.damage || ahead < 0 ? "bad" : "good");
  tile.append(
    element("b", store.name),
    element("p", store.damage || standing, store.damage ? "" : "dim"),
    element("p", size(store.disk_bytes), "dim"),
  );
  return tile;
}

function showStorage(status) {
  const { storage } = status;
  byId("stores-box").hidden = byId("disk-box").hidden = !storage;
  if (!storage) return;
  byId("stores").replaceChildren(...storage.stores.map((store) => storeTile(store, status.version)));
  const first = samples.find((sample) => sample.storage);
  const growth = perSecond(first, status, (sample) => sample.storage.disk_bytes);
  setText("runway", first === status ? "…" : growth > 0 ? span(storage.free_bytes / growth) : "not growing");
  setText("disk", `${size(storage.disk_bytes)} used, ${size(storage.free_bytes)} free`);
}

function showHistory(history) {
  byId("history-box").hidden = !history?.held;
  if (!history?.held) return;
  const versions = ({ first, last }) => `versions ${whole(first)} to ${whole(last)}`;
  const lines = history.ranges.map((range) =>
    element("p", `${range.holders} of ${history.members} members hold ${versions(range.versions)}`),
  );
  if (history.missing) {
    lines.unshift(element("p", `This node lacks ${history.gaps.map(versions).join(" and ")}. ${history.obstacle}`, "wait"));
  }
  byId("history").replaceChildren(...lines);
}

function peerRow(peer) {
  const row = document.createElement("tr");
  row.append(
    element("td", peer.name),
    element("td", peer.linked ? "open" : peer.problem || "closed", peer.linked ? "good" : "dim"),
    element("td", peer.silent_seconds === undefined ? "" : `${span(peer.silent_seconds)} ago`),
    element("td", peer.linked ? `${(1000 * peer.round_trip_seconds).toFixed(1)} ms` : ""),
    element("td", peer.linked ? `${size(peer.sent_bytes_per_second)}/s` : ""),
    element("td", peer.linked ? size(peer.backlog_bytes) : ""),
    element("td", size(peer.sent_bytes)),
    element("td", size(peer.received_bytes)),
  );
  return row;
}

function show(status) {
  // Counters start again with the process.
  if (samples.at(-1)?.process.pid !== status.process.pid) samples.length = 0;
  samples.push(status);
  while (uptime(status) - uptime(samples[0]) > PLOT_SECONDS) samples.shift();

  const state = status.stall ? "stalled" : status.state;
  document.title = `${status.name}: ${state}`;
  setText("name", status.name);
  setText("identity", `${status.role} of ${status.ledger}`);
  showState(state, status.halt ? `${status.halt.reason}: ${status.reason}` : status.reason);
  const version = status.role === "stub" ? status.acknowledged : status.version;
  setText("version", version === undefined ? "none" : whole(version));
  setText("versions", `ordered ${whole(status.ordered)}, term ${whole(status.term)}, epoch ${whole(status.epoch)}`);
  showTraffic();
  showSync(status.sync);
  showStorage(status);
  showHistory(status.history);
  byId("peers").replaceChildren(...status.peers.map(peerRow));
  const { release, resident_bytes: resident } = status.process;
  setText("footer", `Tallyfold ${release}, up ${span(uptime(status))}, using ${size(resident)} of memory`);
}

async function poll() {
  const status = await fetch("status.json", { signal: AbortSignal.timeout(3000) })
    .then((response) => response.json())
    .catch(() => null);
  setTimeout(poll, 1000);
  if (status) show(status);
  else showState("unreachable", "The process does not answer. The figures below are its last.");
}

poll();
