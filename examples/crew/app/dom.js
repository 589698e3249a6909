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

export function complain({ message }) {
  byId("problem").textContent = message;
  byId("problem").showPopover();
}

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
  if (postponed) postponed.set(element, childrenOf);
  else element.replaceChildren(...childrenOf());
}
