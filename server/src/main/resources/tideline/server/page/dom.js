// Records and peers' names come from anywhere in the fleet, so the page never parses a string as HTML.
// Everything it shows is built here, from text nodes.

export const byId = (id) => document.getElementById(id);

const DOUBLE_CLICK_MILLIS = 500;
const FINGER_PIXELS = 30;

let previousClick;
addEventListener("click", (event) => event.detail && (previousClick = event));

/** The first click may have redrawn the page, so that the second lands on something that nobody has seen. */
export const isSecondClick = ({ detail, timeStamp, x, y }) =>
  detail > 0 &&
  timeStamp - previousClick?.timeStamp < DOUBLE_CLICK_MILLIS &&
  Math.hypot(x - previousClick.x, y - previousClick.y) < FINGER_PIXELS;

export function element(name, properties, ...children) {
  const node = Object.assign(document.createElement(name), properties);
  node.append(...children.filter((child) => child != null));
  return node;
}
