// Refreshing a page under a user's hands. A page that paused while it was in use would go on
// showing a healthy cluster after a node had died.

const controls = "a, summary, input, select, button";

/** Tells a control from the others on its page, before and after a refresh. @param {Element} control */
const identityOf = (control) => `${control.tagName} ${control.getAttribute("href") ?? control.getAttribute("value") ?? ""}`;

/**
 * Replaces the children of a page. What was unfolded, typed or focused stays so, and a part that
 * has not changed is left alone, along with any selection in it. Only its buttons for claims get the new handlers.
 * @param {HTMLElement} page @param {(Node | string)[]} children
 */
export function redraw(page, children) {
  const fresh = document.createElement("div");
  fresh.append(...children);
  const unfolded = [...page.querySelectorAll("details")].map((details) => details.open);
  fresh.querySelectorAll("details").forEach((details, i) => (details.open = unfolded[i] ?? false));
  const typed = fieldsOf(page).map((field) => field.value);
  fieldsOf(fresh).forEach((field, i) => (field.value = typed[i] ?? field.value));
  const focused = page.querySelector(":focus");
  const place = focused ? alike(page, focused).indexOf(focused) : -1;

  const old = [...page.childNodes];
  const parts = [...fresh.childNodes];
  parts.forEach((part, i) => {
    const before = old[i];
    if (!before) page.append(part);
    else if (!before.isEqualNode(part)) before.replaceWith(part);
    else if (before instanceof Element && part instanceof Element) renewHandlers(before, part);
  });
  for (const extra of old.slice(parts.length)) extra.remove();

  const successor = focused && !focused.isConnected && alike(page, focused)[place];
  if (successor instanceof HTMLElement) successor.focus({ preventScroll: true });
}

/** A button or a tick box may look the same while the claims behind it, or their versions, have changed. @param {Element} kept @param {Element} fresh */
function renewHandlers(kept, fresh) {
  /** @param {Element} part */
  const buttonsOf = (part) => [...part.querySelectorAll("button")].filter((button) => button.value);
  const renewed = buttonsOf(fresh);
  buttonsOf(kept).forEach((button, i) => (button.onclick = renewed[i]?.onclick ?? null));
  const boxes = [...fresh.querySelectorAll("input")];
  kept.querySelectorAll("input").forEach((box, i) => (box.onchange = boxes[i]?.onchange ?? null));
}

/** @param {HTMLElement} page */
const fieldsOf = (page) => [...page.querySelectorAll("input"), ...page.querySelectorAll("select")].filter((field) => field.type !== "checkbox");

/** @param {HTMLElement} page @param {Element} control */
const alike = (page, control) => [...page.querySelectorAll(controls)].filter((other) => identityOf(other) === identityOf(control));
