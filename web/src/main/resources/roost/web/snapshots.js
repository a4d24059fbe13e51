// The list of snapshots, and what a job's output says of its inputs.

import { get } from "./api.js";
import { badge, h, link, name, quiet, section, table } from "./dom.js";
import { bytes, count, moment } from "./format.js";

/** @import { Provenance, Snapshot } from "./types.js" */

export async function snapshotsView() {
  const { snapshots } = await get("snapshots");
  const ifNone = quiet("You can see no snapshot. 'roost snapshot PATH FROZEN' takes one.");
  return [h("h1", {}, "Snapshots"), h("section", {}, snapshots.length ? snapshotTable(snapshots.reverse()) : ifNone)];
}

/** @param {Snapshot[]} snapshots */
export const snapshotTable = (snapshots) =>
  table(
    ["Snapshot", "Of", "Taken", "By", "#Size", "#Files", "State"],
    snapshots.map((snapshot) => [
      link("files", { path: snapshot.path }, name(snapshot.path)),
      name(snapshot.source),
      moment(snapshot.takenMillis),
      name(snapshot.takenBy),
      bytes(snapshot.totals.bytes),
      count(snapshot.totals.files),
      state(snapshot),
    ]),
  );

/** @param {Provenance} provenance */
export const inputsSection = ({ job, submittedMillis, inputs }) =>
  section(
    "What its job read",
    quiet(`Job ${job}, as of ${moment(submittedMillis)}.`),
    table(
      ["Input", "#Size", "#Files", "Snapshot then"],
      inputs.map(({ path, totals, snapshot }) => [
        name(path),
        totals && bytes(totals.bytes),
        totals && count(totals.files),
        snapshot ? [name(snapshot.source), ` at ${moment(snapshot.takenMillis)} `, ...state(snapshot)] : "none",
      ]),
    ),
  );

/** @param {Snapshot} snapshot */
const state = ({ changedMillis, purged }) =>
  purged
    ? [badge(["changed", "warn"]), ` ${moment(changedMillis)}. Files purged: ${count(purged.files)}`]
    : [badge(["unchanged", "good"])];
