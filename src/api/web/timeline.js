// The timeline of planned against actual passes. Times are milliseconds since the epoch.

const TIMELINE = { width: 1360, labelWidth: 110, axisHeight: 20, laneHeight: 25, characterWidth: 7 };
const TICK_SECONDS = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400];
const NAME_ORDER = new Intl.Collator("en", { numeric: true });

const listPassTimes = (pass) => [...(pass.planned ?? []), ...(pass.actual ?? [])].map(Date.parse);

// The efficiency of the busier direction; null for a pass that was not planned.
function getPassEfficiency(pass) {
  const isUplinkBusier = (pass.uplink_efficiency ?? 0) > (pass.downlink_efficiency ?? 0);
  return isUplinkBusier ? pass.uplink_efficiency : pass.downlink_efficiency;
}

// The timeline is one tab stop, within which the arrow keys move.
function handlePassKey(event) {
  const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
  if (step) {
    const passes = [...event.target.closest("svg").querySelectorAll("[role=button]")];
    passes[passes.indexOf(event.target) + step]?.focus();
  } else if (["Enter", " "].includes(event.key)) {
    event.target.onclick();
  } else {
    return;
  }
  event.preventDefault();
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
  #grouping = renderSelect("Rows", { node: "By orbital node", station: "By station" }, () => this.resetPage());
  #zoom = renderSelect("Zoom", { 1: "Whole period", 4: "Zoom 4×", 16: "Zoom 16×", 64: "Zoom 64×" }, () => this.#redraw());
  #position = createElement("input", {
    type: "range", min: 0, max: 1, step: "any", hidden: true, "aria-label": "Position", oninput: () => this.#redraw(),
  });
  #passes = [];
  #formatTime;
  #showPass;
  #now;
  #start;
  #duration;

  constructor(title, formatTime, showPass) {
    this.#showPass = showPass;
    this.#formatTime = formatTime;
    const legend = Object.entries(PASS_LABELS).map(([className, text]) => renderText(className, text));
    this.element = renderSection("passes", title, this.#rows.element,
      createElement("div", { class: "legend" }, legend), this.#grouping, this.#zoom, this.#position);
  }

  getControls() {
    return { rows: this.#grouping, zoom: this.#zoom, position: this.#position };
  }

  // Also applies the values of the controls.
  resetPage() {
    this.#rows.resetPage();
    this.#redraw();
  }

  showPasses(passes, now) {
    this.#passes = passes;
    this.#now = now;
    this.#redraw();
    return this.element;
  }

  #updateWindow() {
    const times = this.#passes.flatMap(listPassTimes).concat(this.#now ?? []).sort((left, right) => left - right);
    const totalDuration = Math.max(1000, times.at(-1) - times[0]);
    if (this.#position.hidden) this.#position.value = this.#now ? (this.#now - times[0]) / totalDuration : 0;
    this.#duration = totalDuration / this.#zoom.value;
    this.#start = times[0] + this.#position.value * (totalDuration - this.#duration);
  }

  #redraw() {
    this.#position.hidden = this.#zoom.value === "1";
    if (this.#passes.length > 0) this.#updateWindow();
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
    const image = createElement("svg", { class: "timeline", viewBox: `0 0 ${TIMELINE.width + 30} ${y}` },
      createElement("g", {}, this.#renderAxis(y)), createElement("g", {}, content),
      this.#now && this.#renderTimeMarker(this.#now, y, "now"));
    image.querySelector("[role=button]")?.setAttribute("tabindex", 0);
    return createElement("div", { class: "scroller" }, image);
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
    const bars = [this.#renderInterval(pass.planned, "planned", y + 3, 4),
      this.#renderInterval(pass.actual, classifyPass(pass), y + 8, 14, labels),
      pass.is_missed && this.#renderInterval(pass.planned, "missed", y + 8, 14, [`${peer} missed`, "missed"])];
    const attributes = {
      role: "button", tabindex: -1, "data-key": pass.id ?? false, onclick: () => this.#showPass(pass), onkeydown: handlePassKey,
    };
    const title = `${pass.node} over ${pass.station}: ${pass.cause_text || PASS_LABELS[classifyPass(pass)]}`;
    return bars.some(Boolean) && createElement("g", attributes, createElement("title", {}, title), bars);
  }
}
