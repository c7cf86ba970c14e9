// Building pages. Strings only ever become text nodes, so users' text cannot become markup.

/** Characters that hide, or reorder their neighbours. Joiners stay, since scripts and emoji need them. */
const invisible = /(?![\n\t]|\u200c|\u200d)[\p{Cc}\p{Cf}]/gu;

/** @param {string} text */
export const visible = (text) => text.replace(invisible, (c) => `\\u{${c.codePointAt(0)?.toString(16)}}`);

/** @param {Child} child @returns {(Node | string)[]} */
export function nodes(child) {
  if (Array.isArray(child)) return child.flatMap(nodes);
  if (child === false || child === null || child === undefined) return [];
  return [child instanceof Node ? child : visible(String(child))];
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Partial<HTMLElementTagNameMap[Tag]>} properties @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function h(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...nodes(children));
  return element;
}

/** The namespace that an operator of * has chosen in the address, or empty. */
export const chosenNamespace = () => new URLSearchParams(/\?.*/s.exec(location.hash)?.[0]).get("ns") ?? "";

/** An address stays in the chosen namespace, unless `ns` names another.
 * @param {string} page @param {Record<string, string | number | undefined>} [params] */
export function href(page, params = {}) {
  const query = new URLSearchParams(Object.entries({ ns: chosenNamespace(), ...params }).flatMap(([key, value]) => (value === undefined || value === "" ? [] : [[key, String(value)]])));
  return `#/${page}${query.size ? "?" : ""}${query}`;
}

/** Goes to an address, and draws it anew if it is the present one. @param {string} to */
export function visit(to) {
  if (to === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = to;
}

/** @param {string} to @param {Child[]} children */
export const link = (to, ...children) => h("a", { href: to }, children);

/** A user's name for something, which keeps its spaces and its own direction. @param {string} text */
export const name = (text) => h("bdi", { className: "name" }, text);

/** @param {"good" | "warn" | "bad" | "info" | "plain"} tone @param {Child} text */
export const badge = (tone, text) => h("span", { className: `badge ${tone}` }, text);

/** @param {"good" | "warn" | "bad" | "info"} tone @param {Child[]} children */
export const notice = (tone, ...children) => h("p", { className: `notice ${tone}`, role: tone === "bad" ? "alert" : null }, children);

/** @param {Child[]} children */
export const muted = (...children) => h("span", { className: "muted" }, children);

/** @param {Child[]} children */
export const line = (...children) => h("div", {}, children);

/** @param {string} title @param {Child[]} children */
export const empty = (title, ...children) => h("div", { className: "empty" }, h("h2", {}, title), h("p", {}, children));

/** @param {Child[]} children */
export const pager = (...children) => h("nav", { className: "pager", ariaLabel: "Paging" }, children);

/** @param {string[]} headings @param {Child[][]} rows */
export function table(headings, rows) {
  const head = h("tr", {}, headings.map((text) => h("th", { scope: "col" }, text)));
  /** On a phone the headings are hidden, and each cell shows its own. @param {Child} content @param {number} column */
  function cell(content, column) {
    const td = h("td", {}, content);
    td.dataset.heading = headings[column];
    return td;
  }
  const body = rows.map((cells) => h("tr", {}, cells.map(cell)));
  return h("div", { className: "sheet" }, h("table", {}, h("thead", {}, head), h("tbody", {}, body)));
}

/** @param {[label: string, value: Child, bad?: boolean][]} figures */
export function tiles(figures) {
  return h("dl", { className: "tiles" }, figures.map(([label, value, bad]) => h("div", { className: bad ? "bad" : "" }, h("dt", {}, label), h("dd", {}, value))));
}

/** @param {() => void} submit @param {Child[]} children */
export function form(submit, ...children) {
  const element = h("form", {}, children);
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    submit();
  });
  return element;
}

/** Shows that a button's work is under way, and takes no second click meanwhile.
 * @param {HTMLButtonElement} button @param {string} doing @param {() => Promise<unknown>} work */
export async function whileBusy(button, doing, work) {
  const label = button.textContent;
  Object.assign(button, { disabled: true, textContent: doing });
  try {
    await work();
  } finally {
    Object.assign(button, { disabled: false, textContent: label });
  }
}

/** @param {Child} label @param {HTMLElement} control */
export const field = (label, control) => h("label", { className: "field" }, h("span", {}, label), control);

/** @param {Child[]} items */
export const commas = (items) => items.map((item, i) => [i > 0 && ", ", item]);

/** Shows a modal dialog, which goes once it is closed. @param {string} title @param {Child[]} children */
export function openDialog(title, ...children) {
  const dialog = h("dialog", { ariaLabel: title, onclose: () => dialog.remove() }, h("h2", {}, title), children);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** A dialog's last row. @param {string} remark @param {HTMLElement} confirm */
export function actions(remark, confirm) {
  const cancel = h("button", { type: "button", onclick: () => cancel.closest("dialog")?.close() }, "Cancel");
  return h("div", { className: "actions" }, muted(remark), cancel, confirm);
}
