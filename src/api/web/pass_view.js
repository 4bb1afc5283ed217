// The views of passes: a table, and one pass with its rate and loss over time.

const PLOT = { width: 600, height: 110, left: 46, top: 8, bottom: 20 };

const formatCause = (pass) => pass.cause.replaceAll("_", " ");
const formatSpan = (seconds) => (seconds == null ? "–" : `${seconds.toFixed(seconds < 100 ? 1 : 0)} s`);
const formatRate = (mbps) => (mbps == null ? "–" : mbps.toFixed(1));
const formatLoss = (fraction) => formatPercent(fraction, 1);
const formatDirections = (pass, name, formatValue) =>
  `↓\u00a0${formatValue(pass[`downlink_${name}`])} ↑\u00a0${formatValue(pass[`uplink_${name}`])}`;

function classifyPass(pass) {
  if (pass.is_missed) return "missed";
  if (!pass.actual) return "planned";
  if (pass.cause !== "none") return "warning";
  if (pass.is_open) return "open";
  return pass.downlink_bytes + pass.uplink_bytes === 0 ? "idle" : "good";
}

const PASS_LABELS = {
  planned: "planned", good: "good", idle: "nothing to send", open: "in progress", warning: "degraded", missed: "missed",
};

function renderOutcome(pass) {
  const className = classifyPass(pass);
  return renderBadge(className, pass.cause === "none" ? PASS_LABELS[className] : formatCause(pass));
}

function renderPassTable(passes, formatTime, showPass, figureColumns) {
  return renderTable({
    Start: (pass) => renderLink(formatTime(Date.parse((pass.actual ?? pass.planned)[0])), () => showPass(pass)),
    Node: (pass) => pass.node,
    Station: (pass) => pass.station,
    Outcome: renderOutcome,
    ...figureColumns,
    "Mbit/s": (pass) => formatDirections(pass, "mbps", formatRate),
    "Late start": (pass) => formatSpan(pass.late_start_s),
    Cutoff: (pass) => formatSpan(pass.cutoff_s),
  }, passes, (pass) => pass.id);
}

// Each series is [class name, label, key of the samples]. A null value leaves a gap.
function renderPlot(title, samples, series, formatValue, minimumScale) {
  const duration = samples.at(-1).offset_s + samples.at(-1).duration_s;
  const scale = Math.max(minimumScale, ...series.flatMap(([, , key]) => samples.map((sample) => sample[key] ?? 0)));
  const toX = (seconds) => PLOT.left + (seconds / duration) * (PLOT.width - PLOT.left);
  const toY = (value) => PLOT.top + (1 - value / scale) * (PLOT.height - PLOT.top - PLOT.bottom);
  const renderSeries = ([className, , key]) => createElement("path", {
    class: className,
    d: samples.map((sample, index) => sample[key] == null ? "" :
      `${samples[index - 1]?.[key] == null ? "M" : "L"}${toX(sample.offset_s)},${toY(sample[key])}` +
      `H${toX(sample.offset_s + sample.duration_s)}`).join(""),
  });
  const legend = series.map(([className, label]) => renderText(className, label));
  return createElement("figure", {},
    createElement("header", {}, createElement("h3", {}, title), createElement("div", { class: "legend" }, legend)),
    createElement("svg", { class: "plot", role: "img", "aria-label": title, viewBox: `0 0 ${PLOT.width} ${PLOT.height}` },
      [0, scale / 2, scale].map((value) => [
        createElement("line", { x1: PLOT.left, x2: PLOT.width, y1: toY(value), y2: toY(value) }),
        createElement("text", { x: PLOT.left - 5, y: toY(value) + 4, "text-anchor": "end" }, formatValue(value))]),
      ["start", "middle", "end"].map((anchor, index) => createElement("text",
        { x: toX((duration * index) / 2), y: PLOT.height - 4, "text-anchor": anchor }, formatSpan((duration * index) / 2))),
      series.map(renderSeries)));
}

function renderPassPlots(samples) {
  const renderRatePlot = (title, direction) => renderPlot(`${title} (Mbit/s)`, samples,
    [["planned", "planned", `${direction}_planned_mbps`], [direction, "payload", `${direction}_mbps`]], formatRate, 1);
  return [renderRatePlot("Downlink", "downlink"), renderRatePlot("Uplink", "uplink"),
    renderPlot("Packet loss", samples, ["downlink", "uplink"].map((name) => [name, name, `${name}_loss`]), formatPercent, 0.1)];
}

function renderPassDetails(pass, formatTime) {
  const describeInterval = (interval) => interval?.map((time) => formatTime(Date.parse(time))).join(" to ") ?? "none";
  const describeFigure = (name, formatValue) =>
    (pass[`downlink_${name}`] ?? pass[`uplink_${name}`]) != null && formatDirections(pass, name, formatValue);
  return [renderDescriptions(Object.entries({
    Pass: `${pass.node} over ${pass.station}`,
    Outcome: [renderOutcome(pass), " ", pass.cause_text],
    Planned: describeInterval(pass.planned),
    Actual: describeInterval(pass.actual) + (pass.is_open ? ", in progress" : ""),
    "Late start": pass.late_start_s != null && formatSpan(pass.late_start_s),
    Cutoff: pass.cutoff_s != null && formatSpan(pass.cutoff_s),
    Carried: pass.actual && describeFigure("bytes", formatBytes),
    "Of that, relayed for": pass.relayed?.length > 0 && pass.relayed.map((relayed) =>
      createElement("div", {}, `${relayed.source ?? "other nodes"}: ${formatDirections(relayed, "bytes", formatBytes)}`)),
    "Lost capacity": pass.id && describeFigure("lost_bytes", formatBytes),
    Efficiency: describeFigure("efficiency", formatLoss),
    "Mbit/s": describeFigure("mbps", formatRate),
    "Packet loss": describeFigure("loss", formatLoss),
    Idle: describeFigure("idle_s", formatSpan),
  })), pass.samples?.length > 0 && renderPassPlots(pass.samples)];
}
