export const byId = (id) => document.getElementById(id);

/** Makes an element. Its children that are strings stay text, whatever a user has put in them. */
export function make(tag, properties, ...children) {
  const [name, ...classes] = tag.split(".");
  const element = Object.assign(document.createElement(name), properties);
  element.classList.add(...classes);
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

export const button = (style, text, onclick, properties) =>
  make(`button${style}`, { type: "button", onclick, ...properties }, text);

export const timeOf = (millis) =>
  new Date(millis).toLocaleString([], { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });

export const counted = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

/** A replica's own words are for programmers. */
const ADVICE = {
  401: "That token is not valid. It may have expired.",
  403: "Your token does not allow that.",
  503: "The train is not ready. Try again in a moment.",
  NoAnswer: "No train is in range.",
  NotSent: "No train is in range.",
  NotStored: "This tablet could not store that. Its storage may be full.",
};

export const explain = ({ name, status, message }) => ADVICE[status] ?? ADVICE[name] ?? message;

export function complain(error) {
  byId("problem").textContent = explain(error);
  byId("problem").showPopover();
}

export const labelOf = (control) => control?.ariaLabel ?? control?.textContent;

let postponed;
addEventListener("pointerdown", () => (postponed ??= new Map()), true);
for (const type of ["pointerup", "pointercancel"])
  addEventListener(type, () =>
    setTimeout(() => {
      const all = postponed;
      postponed = undefined;
      all?.forEach((childrenOf, element) => fill(element, childrenOf));
    }),
  );

/** Replaces an element's children, but not under a finger, whose tap would then be lost. */
export function fill(element, childrenOf) {
  if (postponed) return void postponed.set(element, childrenOf);
  const focused = element.contains(document.activeElement) && labelOf(document.activeElement);
  element.replaceChildren(...childrenOf());
  [...element.querySelectorAll("button")].find((each) => labelOf(each) === focused)?.focus({ preventScroll: true });
}
