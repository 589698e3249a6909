// The first tap of a double tap redraws the screen, so the second would land on a button that nobody has seen.

import { labelOf } from "./dom.js";

const DOUBLE_TAP_MILLIS = 500;
const FINGER_PIXELS = 30;

let last;

addEventListener(
  "click",
  (event) => {
    // A key or a script has no place on the screen.
    if (!event.detail) return;
    const { timeStamp, x, y } = event;
    const label = labelOf(event.target.closest("button"));
    const isSecond =
      last && timeStamp - last.timeStamp < DOUBLE_TAP_MILLIS && Math.hypot(x - last.x, y - last.y) < FINGER_PIXELS;
    if (isSecond && label !== last.label) {
      event.preventDefault();
      event.stopPropagation();
    }
    last = { timeStamp, x, y, label: isSecond ? last.label : label };
  },
  true,
);
