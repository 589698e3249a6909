// Figures as people read them.

export const count = (number) => number.toLocaleString("en");

const rounded = (number) => (number < 1e6 ? count(number) : number.toLocaleString("en", { notation: "compact", maximumFractionDigits: 1 }));

export const counted = (number, noun) => `${rounded(number)} ${noun}${number === 1 ? "" : "s"}`;

/** The ways in which missing writes can come. */
export const METHODS = { delta: "write by write", compacted: "compacted", snapshot: "by snapshot" };

export function bytes(number) {
  if (number < 1000) return `${number} B`;
  const thousands = Math.floor(Math.log10(number) / 3);
  return `${(number / 1000 ** thousands).toFixed(1)} ${" kMGTPE"[thousands]}B`;
}

export const rate = (bytesPerSecond) => `${(bytesPerSecond * 8e-6).toLocaleString("en", { maximumSignificantDigits: 3 })} Mbit/s`;

export const place = ({ queue_place, starts_in_seconds }) => `number ${queue_place} in the queue, starts in about ${duration(starts_in_seconds)}`;

export function duration(seconds) {
  const whole = Math.max(0, Math.round(seconds));
  const minutes = Math.floor(whole / 60);
  if (whole < 60) return `${whole} s`;
  if (minutes < 60) return `${minutes} min ${whole % 60} s`;
  return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}
