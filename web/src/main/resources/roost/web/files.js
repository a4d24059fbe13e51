// A page of a folder, or where a file's blocks are.

import { get } from "./api.js";
import { badge, h, link, name, quiet, section, table } from "./dom.js";
import { bytes, count } from "./format.js";
import { inputsSection, snapshotTable } from "./snapshots.js";

/** @import { FileData, GroupLocation } from "./types.js" */

const EXTENTS_PER_PAGE = 100;

/** @param {URLSearchParams} parameters */
export async function filesView(parameters) {
  const from = parameters.get("from") ?? "";
  const { entry, locations } = await get("stat", { path: parameters.get("path") || "/" });
  const content = entry.data
    ? fileSection(entry.path, entry.data, locations, Math.max(0, Number.parseInt(from, 10) || 0))
    : await folderSection(entry.path, from);
  return [
    trail(entry.path),
    entry.snapshot && section("Read-only snapshot", snapshotTable([entry.snapshot])),
    entry.provenance && inputsSection(entry.provenance),
    content,
  ];
}

/** @param {string} path */
function trail(path) {
  const names = path.split("/").filter(Boolean);
  const steps = names.flatMap((step, i) => [
    " / ",
    link("files", { path: `/${names.slice(0, i + 1).join("/")}` }, name(step)),
  ]);
  return h("h1", {}, link("files", {}, "Files"), steps);
}

/** @param {string} path @param {boolean} atStart @param {string} next empty at the end */
const pager = (path, atStart, next) =>
  h(
    "div",
    { class: "row" },
    !atStart && link("files", { path }, "First page"),
    next !== "" && link("files", { path, from: next }, "Next page"),
  );

/** @param {string} path @param {string} from */
async function folderSection(path, from) {
  const { entries, next } = await get("folder", { path, from });
  const rows = entries.map((entry) => [
    entry.data ? bytes(entry.data.size) : entry.snapshot ? "snapshot" : "folder",
    link("files", { path: entry.path }, name(entry.path.slice(entry.path.lastIndexOf("/") + 1)), entry.folder && "/"),
  ]);
  const seek = h(
    "form",
    {},
    h("input", { type: "hidden", name: "path", value: path }),
    h("label", {}, "Start at the name", h("input", { name: "from", value: from })),
    h("button", {}, "Go"),
  );
  const ifNone = from ? "No name comes at or after that one." : "This folder is empty. 'roost put' stores files.";
  return h(
    "section",
    {},
    (next !== "" || from !== "") && [seek, pager(path, !from, next)],
    rows.length ? table(["#Size", "Name"], rows) : quiet(ifNone),
  );
}

/** @param {string} path @param {FileData} file @param {GroupLocation[]} locations @param {number} first */
function fileSection(path, { size, extents }, locations, first) {
  const groups = new Map(locations.map((location) => [location.group, location]));
  const end = first + EXTENTS_PER_PAGE;
  let offset = extents.slice(0, first).reduce((sum, extent) => sum + Number(extent.length), 0);
  const rows = extents.slice(first, end).map((extent) => {
    const block = BigInt(extent.block);
    const location = groups.get(Number(block >> 32n));
    const row = [
      count(offset),
      bytes(extent.length),
      h("code", {}, block.toString(16).padStart(16, "0")),
      `${location?.group}`,
      location && holders(location),
    ];
    offset += Number(extent.length);
    return row;
  });
  return section(
    "Block locations",
    quiet(`Bytes: ${count(size)}. Pieces: ${count(extents.length)}.`),
    rows.length > 0 && table(["#Offset", "#Length", "Block", "#Group", "Copies"], rows),
    pager(path, first === 0, end < extents.length ? `${end}` : ""),
  );
}

/** @param {GroupLocation} location */
function holders(location) {
  return location.holders.flatMap((holder, index) => [
    index > 0 && ", ",
    name(holder.name),
    " in ",
    link("cluster", { rack: holder.rack }, name(holder.rack)),
    ...(holder.silent ? [" ", badge(["silent", "bad"])] : []),
    ...(location.incomplete.includes(holder.name) ? [" ", badge(["incomplete", "warn"])] : []),
  ]);
}
