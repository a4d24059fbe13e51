// Builds elements. Strings only ever become text nodes or attribute values, never markup.

/** @typedef {Node | string | false | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Child | Child[])[]} children
 */
export function h(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
  element.append(...children.flat().filter((child) => child !== false && child !== undefined));
  return element;
}

/**
 * Gives `shown` these children by changing only what differs, so that a refresh keeps the focus,
 * the selection, typed text and open details. A custom element looks after its own children.
 * @param {Element} shown
 * @param {Child[]} children
 */
export function update(shown, children) {
  const wanted = [...h("div", {}, children).childNodes];
  for (const extra of [...shown.childNodes].slice(wanted.length)) extra.remove();
  wanted.forEach((next, index) => {
    const old = shown.childNodes[index];
    if (!old) shown.append(next);
    else if (old instanceof Element && next instanceof Element && sameThing(old, next)) {
      for (const { name, value } of next.attributes) {
        if (old.getAttribute(name) !== value) old.setAttribute(name, value);
      }
      if (!old.localName.includes("-")) update(old, [...next.childNodes]);
    } else if (!old.isEqualNode(next)) old.replaceWith(next);
  });
}

/** @param {Element} old @param {Element} next */
function sameThing(old, next) {
  const fits = (/** @type {string} */ name) => name === "open" || next.hasAttribute(name);
  return old.localName === next.localName && old.id === next.id && old.getAttributeNames().every(fits);
}

/** @param {string} view @param {Record<string, string>} parameters @param {Child[]} label */
export function link(view, parameters, ...label) {
  const query = new URLSearchParams(parameters);
  return h("a", { href: `#${view}${query.size ? "?" : ""}${query}` }, label);
}

/**
 * A user's name for something, with the characters that would hide or reorder others spelled out.
 * @param {string} text
 */
export function name(text) {
  const spell = (/** @type {string} */ char) => `\\u{${char.codePointAt(0)?.toString(16)}}`;
  return h("bdi", {}, text.replace(/[\p{Cc}\p{Bidi_Control}\u200b\u2028\u2029]/gu, spell));
}

/** @param {string} title @param {(Child | Child[])[]} content */
export const section = (title, ...content) =>
  h("section", { id: title.replaceAll(" ", "-") }, h("h2", {}, title), ...content);

/** @param {(Child | Child[])[]} content */
export const quiet = (...content) => h("p", { class: "quiet" }, ...content);

/** @param {string} title @param {string} figure @param {Child[]} details */
export const tile = (title, figure, ...details) =>
  h("div", { class: "tile" }, h("h2", {}, title), h("strong", {}, figure), h("div", { class: "quiet" }, details));

/** @param {number} value @param {number} total @param {string} label */
export const bar = (value, total, label) => h("progress", { value, max: Math.max(1, total), "aria-label": label });

/** @typedef {[text: string, tone: "good" | "busy" | "warn" | "bad" | "quiet"]} State */

/** @param {State} state */
export const badge = ([text, tone]) => h("span", { class: `state ${tone}` }, text);

/**
 * @param {string[]} headings those that start with # stand over numbers
 * @param {(Child | Child[])[][]} rows
 */
export function table(headings, rows) {
  const align = headings.map((heading) => (heading.startsWith("#") ? "number" : ""));
  const head = headings.map((text, i) => h("th", { class: align[i], scope: "col" }, text.replace("#", "")));
  const body = rows.map((row) =>
    h(
      "tr",
      {},
      row.map((cell, i) => h("td", { class: align[i] }, cell)),
    ),
  );
  return h("table", {}, h("thead", {}, h("tr", {}, head)), h("tbody", {}, body));
}
