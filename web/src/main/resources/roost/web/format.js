// Figures and names as people read them. The API writes 64-bit numbers as strings.

const grouped = new Intl.NumberFormat("en");

/** Puts r2w9 before r10w1. */
export const byName = new Intl.Collator("en", { numeric: true }).compare;

/** @param {number | string} value */
export const count = (value) => grouped.format(Number(value));

/** @param {number | string} value */
export function bytes(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, Number(value))) / 10));
  return `${(Number(value) / 1024 ** power).toFixed(power ? 1 : 0)} ${units[power]}`;
}

/** Never rounds to all or nothing. @param {number} part @param {number} whole */
export function percent(part, whole) {
  if (part === 0 || part === whole) return part ? "100%" : "0%";
  return `${Math.min(99.9, Math.max(0.1, (100 * part) / whole)).toFixed(1)}%`;
}

/** @param {number} millis */
export function duration(millis) {
  if (millis < 60_000) return `${Number((millis / 1000).toFixed(millis < 1000 ? 2 : 1))} s`;
  const [minutes, seconds] = [Math.floor(millis / 60_000), Math.floor(millis / 1000) % 60];
  if (minutes < 60) return `${minutes} min${seconds ? ` ${seconds} s` : ""}`;
  return `${Math.floor(minutes / 60)} h${minutes % 60 ? ` ${minutes % 60} min` : ""}`;
}

const dateAndTime = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });

/** @param {string} millis */
export const moment = (millis) => dateAndTime.format(Number(millis));

/** @param {{phase: import("./types.js").Phase, task: number, stage: number}} attempt */
export const taskName = ({ phase, task, stage }) =>
  (phase === "FINISH" ? "finisher" : phase === "GATHER" ? "gatherer" : `${phase.toLowerCase()} ${task}`) +
  (stage ? ` of stage ${stage + 1}` : "");
