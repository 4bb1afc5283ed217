// The timeline of planned against actual passes. Times are milliseconds since the epoch.

const TIMELINE = { width: 1360, labelWidth: 110, axisHeight: 20, laneHeight: 25, characterWidth: 7 };
const TICK_SECONDS = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400];
const NAME_ORDER = new Intl.Collator("en", { numeric: true });
const GOOD_EFFICIENCY = 0.8;
const PASS_LEGEND = {
  planned: "planned",
  good: `efficiency ≥ ${formatPercent(GOOD_EFFICIENCY)}`,
  warning: "lower",
  idle: "no data",
  open: "in progress",
  missed: "missed",
};

const listPassTimes = (pass) => [...(pass.planned ?? []), ...(pass.actual ?? [])].map(Date.parse);

// The efficiency of the busier direction; null for a pass that was not planned.
function getPassEfficiency(pass) {
  const isUplinkBusier = (pass.uplink_efficiency ?? 0) > (pass.downlink_efficiency ?? 0);
  return isUplinkBusier ? pass.uplink_efficiency : pass.downlink_efficiency;
}

function classifyPass(pass) {
  if (pass.is_open) return "open";
  if (pass.downlink_bytes + pass.uplink_bytes === 0) return "idle";
  return (getPassEfficiency(pass) ?? 1) >= GOOD_EFFICIENCY ? "good" : "warning";
}

// Passes that overlap in time get different lanes.
function assignLanes(passes) {
  const lanes = [];
  const getStart = (pass) => Math.min(...listPassTimes(pass));
  for (const pass of passes.toSorted((left, right) => getStart(left) - getStart(right))) {
    const start = getStart(pass);
    let lane = lanes.find(({ end }) => end <= start);
    if (!lane) lanes.push((lane = { passes: [] }));
    lane.passes.push(pass);
    lane.end = Math.max(...listPassTimes(pass));
  }
  return lanes;
}

class Timeline {
  #rows = new PagedView(12, (rows) => this.#renderRows(rows));
  #grouping = this.#createSelect("Rows", { node: "By orbital node", station: "By station" });
  #zoom = this.#createSelect("Zoom", { 1: "Whole period", 4: "Zoom 4×", 16: "Zoom 16×", 64: "Zoom 64×" });
  #position = createElement("input", {
    type: "range", min: 0, max: 1, step: "any", "aria-label": "Position", oninput: () => this.#redraw(),
  });
  #passes = [];
  #formatTime;
  #now;
  #start;
  #duration;

  constructor(title, formatTime) {
    this.#formatTime = formatTime;
    const legend = Object.entries(PASS_LEGEND).map(([className, text]) => renderText(className, text));
    this.element = renderSection("passes", title, this.#rows.element,
      createElement("div", { class: "legend" }, legend), this.#grouping, this.#zoom, this.#position);
  }

  getControls() {
    return { rows: this.#grouping, zoom: this.#zoom, position: this.#position };
  }

  showPasses(passes, now) {
    this.#passes = passes;
    this.#now = now;
    this.#redraw();
    return this.element;
  }

  #createSelect(label, textsByValue) {
    return createElement("select", { "aria-label": label, onchange: () => this.#redraw() },
      Object.entries(textsByValue).map(([value, text]) => createElement("option", { value }, text)));
  }

  #updateWindow() {
    const times = this.#passes.flatMap(listPassTimes).concat(this.#now ?? []).sort((left, right) => left - right);
    const totalDuration = Math.max(1000, times.at(-1) - times[0]);
    this.#position.hidden = this.#zoom.value === "1";
    if (this.#position.hidden) this.#position.value = this.#now ? (this.#now - times[0]) / totalDuration : 0;
    this.#duration = totalDuration / this.#zoom.value;
    this.#start = times[0] + this.#position.value * (totalDuration - this.#duration);
  }

  #redraw() {
    this.#updateWindow();
    const rows = [...Map.groupBy(this.#passes, (pass) => pass[this.#grouping.value])];
    this.#rows.showItems(rows.sort(([left], [right]) => NAME_ORDER.compare(left, right)));
  }

  #toX(time) {
    const fraction = Math.min(1, Math.max(0, (time - this.#start) / this.#duration));
    return TIMELINE.labelWidth + fraction * (TIMELINE.width - TIMELINE.labelWidth);
  }

  #renderRows(rows) {
    let y = TIMELINE.axisHeight;
    const content = [];
    for (const [name, passes] of rows) {
      content.push(createElement("line", { x1: 0, x2: TIMELINE.width, y1: y, y2: y }),
        createElement("text", { y: y + 16 }, name));
      for (const lane of assignLanes(passes)) {
        content.push(lane.passes.map((pass) => this.#renderPass(pass, y)));
        y += TIMELINE.laneHeight;
      }
    }
    return createElement("svg", { class: "timeline", viewBox: `0 0 ${TIMELINE.width + 30} ${y}` },
      this.#renderAxis(y), content, this.#now && this.#renderTimeMarker(this.#now, y, "now"));
  }

  #renderTimeMarker(time, height, className = false) {
    if (time < this.#start || time > this.#start + this.#duration) return null;
    const x = this.#toX(time);
    return createElement("line", { class: className, x1: x, x2: x, y1: TIMELINE.axisHeight - 4, y2: height });
  }

  #renderAxis(height) {
    const step = 1000 * (TICK_SECONDS.find((seconds) => seconds * 14000 >= this.#duration) ?? TICK_SECONDS.at(-1));
    const ticks = [];
    for (let time = Math.ceil(this.#start / step) * step; time <= this.#start + this.#duration; time += step) {
      ticks.push(this.#renderTimeMarker(time, height),
        createElement("text", { x: this.#toX(time), y: 11, "text-anchor": "middle" }, this.#formatTime(time)));
    }
    return ticks;
  }

  #renderInterval(interval, className, y, height, labels = []) {
    if (!interval) return null;
    const [x, endX] = interval.map((time) => this.#toX(Date.parse(time)));
    if (endX === TIMELINE.labelWidth || x === TIMELINE.width) return null;
    const width = Math.max(1, endX - x);
    const label = labels.find((text) => text.length * TIMELINE.characterWidth + 6 <= width);
    return [createElement("rect", { class: className, x, y, width, height, rx: 2 }),
      label && createElement("text", { class: "on-bar", x: x + 3, y: y + 11 }, label)];
  }

  #renderPass(pass, y) {
    const peer = this.#grouping.value === "node" ? pass.station : pass.node;
    const efficiency = getPassEfficiency(pass);
    const figure = (efficiency === pass.downlink_efficiency ? "↓" : "↑") + formatPercent(efficiency);
    const labels = efficiency ? [`${peer} ${figure}`, figure] : [peer];
    return createElement("g", {}, createElement("title", {}, this.#describePass(pass)),
      this.#renderInterval(pass.planned, "planned", y + 3, 4),
      this.#renderInterval(pass.actual, classifyPass(pass), y + 8, 14, labels),
      pass.is_missed && this.#renderInterval(pass.planned, "missed", y + 8, 14, [`${peer} missed`, "missed"]));
  }

  #describePass(pass) {
    const describeInterval = (interval) =>
      interval?.map((time) => this.#formatTime(Date.parse(time))).join(" to ") ?? "none";
    return [
      `${pass.node} over ${pass.station}`,
      `Planned: ${describeInterval(pass.planned)}`,
      `Actual: ${describeInterval(pass.actual)}`,
      `Down: ${formatBytes(pass.downlink_bytes)}, efficiency ${formatPercent(pass.downlink_efficiency, 1)}`,
      `Up: ${formatBytes(pass.uplink_bytes)}, efficiency ${formatPercent(pass.uplink_efficiency, 1)}`,
    ].join("\n");
  }
}
