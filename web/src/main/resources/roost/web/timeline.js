// The <task-timeline> element. It fetches only the marks that it lacks, and lists attempts in a
// table too, for those who can't point at the chart.

import { ApiError, get } from "./api.js";
import { Attempts } from "./attempts.js";
import { draw, wentWrong } from "./chart.js";
import { badge, h, name, quiet, table, update } from "./dom.js";
import { count, duration, taskName } from "./format.js";
import { elapsed } from "./jobs.js";

/** @import { Attempt } from "./attempts.js" */
/** @import { Job } from "./types.js" */

const MOST_LISTED = 10;
const KEY = { map: "Map", reduce: "Reduce", other: "Sample, gatherer, finisher", bad: "Failed, lost", idle: "Stopped" };

/** @type {Record<Attempt["outcome"], import("./dom.js").State[1]>} */
const TONES = { running: "busy", succeeded: "good", failed: "bad", lost: "bad", stopped: "quiet", unknown: "quiet" };

/** @type {Partial<Record<Attempt["outcome"], string>>} */
const REASONS = {
  lost: "Its worker went silent or restarted, or a map that it read ran again",
  stopped: "It was no longer needed",
  unknown: "It ended during a failover",
};

/** @type {Record<string, (attempts: Attempt[]) => Attempt[]>} */
const LISTS = {
  Longest: (attempts) => attempts.toSorted((a, b) => b.end - b.start - (a.end - a.start)),
  "Failed or lost": (attempts) => attempts.filter(wentWrong).reverse(),
  Running: (attempts) => attempts.filter((attempt) => attempt.outcome === "running"),
  "Last to end": (attempts) => attempts.toSorted((a, b) => b.end - a.end),
};

/** Each refresh of the job's view changes `asked`, and so refreshes the timeline. @param {Job} job */
export function timelineOf(job) {
  const element = document.createElement("task-timeline");
  Object.assign(element.dataset, { job: job.id, state: job.state, elapsed: elapsed(job), asked: Date.now() });
  return element;
}

class TaskTimeline extends HTMLElement {
  static observedAttributes = ["data-asked"];
  #attempts = new Attempts();
  #next = "0";
  #fetching = false;
  /** @type {import("./chart.js").Bar[]} */
  #bars = [];
  #canvas = h("canvas", { role: "img", height: 0, "aria-label": "Each worker's attempts over time" });
  #filter = h("input", { type: "search", size: 12 });
  #choice = h(
    "select",
    {},
    Object.keys(LISTS).map((title) => h("option", {}, title)),
  );
  #list = h("div", {}, quiet("Loading…"));
  #resizes = new ResizeObserver(
    () => this.#canvas.width !== Math.floor(this.clientWidth * devicePixelRatio) && this.#show(),
  );

  connectedCallback() {
    const key = Object.entries(KEY).map(([kind, label]) => h("span", { class: `key ${kind}` }, label));
    const controls = [h("label", {}, "Workers named", this.#filter), h("label", {}, "List", this.#choice)];
    this.replaceChildren(
      this.#canvas,
      h("div", { class: "row" }, key, h("span", { class: "gap" }), controls),
      this.#list,
    );
    this.oninput = () => this.#show();
    this.#canvas.onpointermove = (event) => this.#describe(event.offsetX, event.offsetY);
    this.#fetch().then(() => this.isConnected && this.#resizes.observe(this));
  }

  disconnectedCallback() {
    this.#resizes.disconnect();
  }

  attributeChangedCallback() {
    if (this.isConnected) this.#fetch();
  }

  async #fetch() {
    if (this.#fetching) return;
    this.#fetching = true;
    try {
      const before = this.#next;
      for (let more = true; more; ) {
        const part = await get("timeline", { id: this.dataset.job ?? "", from: this.#next });
        for (const mark of part.marks) this.#attempts.add(mark);
        [this.#next, more] = [part.next, part.more];
      }
      if (before !== this.#next || this.#bars.length === 0 || this.dataset.state === "RUNNING") this.#show();
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      if (this.#bars.length === 0) update(this.#list, [quiet(error.message)]);
    } finally {
      this.#fetching = false;
    }
  }

  #show() {
    const now = Number(this.dataset.elapsed);
    const all = this.#attempts.list(now, this.dataset.state === "RUNNING");
    const chosen = all.filter((attempt) => attempt.worker.includes(this.#filter.value.trim()));
    this.#bars = draw(
      this.#canvas,
      chosen,
      all.reduce((end, attempt) => Math.max(end, attempt.end), Math.max(1, now)),
    );
    const listed = LISTS[this.#choice.value](chosen);
    const rows = listed.slice(0, MOST_LISTED).map(attemptRow);
    update(this.#list, [
      rows.length > 0 && table(["Task", "Worker", "#Start", "#Time", "Outcome", "Reason"], rows),
      quiet(
        all.length
          ? `Listed: ${count(rows.length)} of ${count(listed.length)}. Attempts in all: ${count(all.length)}.`
          : "No attempt is on record. Attempts appear within seconds of their start, and stay for the last 100 jobs.",
      ),
    ]);
  }

  /** @param {number} x @param {number} y */
  #describe(x, y) {
    const under = this.#bars.findLast(
      (bar) => x >= bar.x - 1 && x <= bar.x + bar.width + 1 && y >= Math.floor(bar.y) && y <= bar.y + bar.height,
    )?.attempt;
    this.#canvas.title = under
      ? `${taskName(under)} on ${under.worker}: ${under.outcome}, ${duration(under.end - under.start)}\n${under.reason}`.trim()
      : "";
  }
}

/** @param {Attempt} attempt */
const attemptRow = (attempt) => [
  taskName(attempt),
  name(attempt.worker),
  duration(attempt.start),
  duration(attempt.end - attempt.start),
  badge([attempt.outcome, TONES[attempt.outcome]]),
  name(attempt.reason.split("\n")[0] || (REASONS[attempt.outcome] ?? "")),
];

customElements.define("task-timeline", TaskTimeline);
