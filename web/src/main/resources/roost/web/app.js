// Shows the view that the address names, and keeps it fresh while the tab is visible.

import { ApiError, get, signedIn, signIn, signOut } from "./api.js";
import { clusterView } from "./cluster.js";
import { h, link, quiet, update } from "./dom.js";
import { filesView } from "./files.js";
import { jobView } from "./job.js";
import { jobsView } from "./jobs.js";
import { snapshotsView } from "./snapshots.js";

/** @import { Child } from "./dom.js" */
/** @import { Overview } from "./types.js" */

const REFRESH_MILLIS = 2000;
const SECTIONS = { cluster: "Cluster", jobs: "Jobs", files: "Files", snapshots: "Snapshots" };

const find = (/** @type {string} */ selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
const main = find("main");

/** @type {Overview | undefined} */
let overview;
/** Why what is shown may be stale. @type {{overview?: ApiError, view?: ApiError}} */
let troubles = {};
let refusal = "";
/** The address whose content is on the screen. @type {string | undefined} */
let shown;

function place() {
  const [view, query] = location.hash.slice(1).split(/\?(.*)/s);
  return { view: view || "cluster", parameters: new URLSearchParams(query) };
}

/** @returns {Promise<Child[]>} */
async function render() {
  const { view, parameters } = place();
  const id = parameters.get("id");
  if (view === "cluster") return overview ? clusterView(overview, parameters) : [quiet("Asking the cluster…")];
  if (view === "jobs") return id ? jobView(id) : jobsView();
  if (view === "files") return filesView(parameters);
  if (view === "snapshots") return snapshotsView();
  throw new ApiError(404, "The page has no such section.");
}

async function refreshView() {
  const address = location.hash;
  const outcome = await render().catch(asApiError);
  if (address !== location.hash || !signedIn()) return;
  const failure = outcome instanceof ApiError ? outcome : undefined;
  // A passing failure leaves the last answer up, under a notice.
  const keep = failure && shown === address && ![400, 403, 404].includes(failure.status);
  troubles.view = keep ? failure : undefined;
  if (shown !== address) main.replaceChildren();
  if (!keep) update(main, outcome instanceof ApiError ? failureView(outcome) : outcome);
  shown = address;
  document.title = `${main.querySelector("h1")?.firstChild?.textContent ?? "Cluster"} · Roost`;
  showFrame();
}

async function refreshOverview() {
  const outcome = await get("overview").catch(asApiError);
  if (outcome instanceof ApiError && outcome.status === 403) leave(outcome.message);
  if (!signedIn()) return;
  troubles.overview = outcome instanceof ApiError ? outcome : undefined;
  if (!(outcome instanceof ApiError)) overview = outcome;
  if (place().view === "cluster") await refreshView();
  else showFrame();
}

/** A refused token signs the user out. @param {unknown} error */
function asApiError(error) {
  if (!(error instanceof ApiError)) throw error;
  if (signedIn() && error.status === 401) leave(error.message);
  return error;
}

/** @param {ApiError} error */
function failureView(error) {
  const title = error.status === 404 ? "Not found" : "This can't be shown";
  const back =
    place().view === "files" ? link("files", {}, "Go to the top folder") : link("jobs", {}, "Go to the jobs");
  return [h("h1", {}, title), h("section", {}, h("p", {}, error.message), h("p", {}, back))];
}

function showFrame() {
  const tabs = Object.entries(SECTIONS).map(([view, title]) =>
    h("a", { href: `#${view}`, "aria-current": view === place().view ? "page" : "false" }, title),
  );
  update(find("nav"), signedIn() ? tabs : []);
  update(find("#notices"), notices());
  find("#sign-out").hidden = !signedIn();
}

function notices() {
  const notice = (/** @type {string} */ tone, /** @type {(Child | Child[])[]} */ ...text) =>
    h("p", { class: `notice ${tone}` }, ...text);
  const { problems = [], warnings = [] } = overview ?? {};
  const trouble = troubles.overview ?? troubles.view;
  const others = (overview?.members ?? [])
    .filter((member) => new URL(member.url).host !== location.host)
    .flatMap((member) => [" ", h("a", { href: member.url + location.hash }, member.name)]);
  const elsewhere = trouble?.status === 0 && others.length > 0 && [" The page is also on:", ...others];
  return [
    trouble && notice("bad", "What you see may be out of date. ", trouble.message, elsewhere),
    problems.length > 0 && notice("bad", problems.join(" ")),
    warnings.length > 0 && notice("warn", warnings.join(" ")),
  ];
}

/** @param {string} reason */
function leave(reason) {
  signOut();
  [overview, troubles, shown, refusal] = [undefined, {}, undefined, reason];
  start();
}

function signInView() {
  const field = h("input", { name: "token", type: "password", required: "", autocomplete: "off", size: 36 });
  return h(
    "section",
    { class: "narrow" },
    h("h1", {}, "Sign in"),
    h("p", {}, "Run ", h("code", {}, "roost token"), " and paste what it prints."),
    h("form", { id: "sign-in" }, h("label", {}, "Token", field), h("button", {}, "Sign in")),
    refusal !== "" && h("p", { class: "bad", role: "alert" }, refusal),
    quiet("A token lasts a day. It can't read a file's content or change anything."),
  );
}

function start() {
  showFrame();
  if (signedIn()) {
    refreshView();
    refreshOverview();
  } else {
    main.replaceChildren(signInView());
    main.querySelector("input")?.focus();
  }
}

/** Waits for each refresh to end, so that a slow cluster gets fewer requests. @param {() => Promise<void>} refresh */
function repeat(refresh) {
  setTimeout(async () => {
    try {
      if (signedIn() && !document.hidden) await refresh();
    } finally {
      repeat(refresh);
    }
  }, REFRESH_MILLIS);
}

// Any other form changes the view's parameters.
document.addEventListener("submit", (event) => {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  const fields = new URLSearchParams([...new FormData(form)].map(([key, value]) => [key, `${value}`]));
  if (form.id === "sign-in") {
    signIn(fields.get("token") ?? "");
    start();
  } else {
    location.hash = `${place().view}?${fields}`;
  }
});
find("#sign-out").addEventListener("click", () => leave(""));
addEventListener("hashchange", async () => {
  if (!signedIn()) return;
  await refreshView();
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
});
// Another tab has signed in or out.
addEventListener("storage", () => location.reload());

start();
repeat(refreshOverview);
repeat(refreshView);
