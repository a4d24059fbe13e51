// Folds a job's marks into attempts.

/** @import { Mark, Phase } from "./types.js" */

/**
 * @typedef {object} Attempt
 * @property {Phase} phase
 * @property {number} task
 * @property {number} stage
 * @property {string} worker
 * @property {number} start milliseconds since the job's submission
 * @property {number} end
 * @property {"running" | "succeeded" | "failed" | "stopped" | "lost" | "unknown"} outcome
 * @property {string} reason
 */

export class Attempts {
  /** @type {Map<string, {start?: Mark, end?: Mark, scheduler: number}>} */
  #marks = new Map();
  /** When each scheduler was last heard of. @type {Map<number, number>} */
  #lastHeard = new Map();

  /** Marks may come in any order. @param {Mark} mark */
  add(mark) {
    const key = `${mark.epoch}.${mark.number}`;
    const known = this.#marks.get(key) ?? { scheduler: 0 };
    this.#marks.set(key, known);
    if (mark.kind !== "STARTED") known.end = mark;
    else if (!known.start || Number(mark.millis) < Number(known.start.millis)) known.start = mark;
    known.scheduler = Math.max(known.scheduler, mark.scheduler);
    this.#lastHeard.set(mark.scheduler, Math.max(Number(mark.millis), this.#lastHeard.get(mark.scheduler) ?? 0));
  }

  /**
   * In the order of their starts. An attempt that ended during a failover has no mark for its end.
   * @param {number} now @param {boolean} jobRuns
   * @returns {Attempt[]}
   */
  list(now, jobRuns) {
    const current = Math.max(...this.#lastHeard.keys());
    /** @type {Attempt[]} */
    const attempts = [];
    for (const { start, end, scheduler } of this.#marks.values()) {
      if (!start) continue;
      const running = !end && jobRuns && scheduler === current;
      const until = end ? Number(end.millis) : running ? now : (this.#lastHeard.get(scheduler) ?? 0);
      attempts.push({
        phase: start.phase,
        task: start.task,
        stage: start.stage,
        worker: start.worker,
        start: Number(start.millis),
        end: Math.max(Number(start.millis), until),
        outcome: /** @type {Attempt["outcome"]} */ (end?.kind.toLowerCase() ?? (running ? "running" : "unknown")),
        reason: end?.reason ?? "",
      });
    }
    return attempts.sort((a, b) => a.start - b.start);
  }
}
