// JSON values as texts that sort as a replica sorts the values. No text is the start of another.

export const MISSING = "1";
export const NULL = "2";

/** A replica takes whatever lies deeper to be empty. */
const MAX_DEPTH = 200;
// eslint-disable-next-line no-control-regex
const OUT_OF_ORDER = /[\x00\ud800-\uffff]/g;
const bits = new DataView(new ArrayBuffer(8));

export function keyOf(value: unknown, depth = 0): string {
  if (value === undefined) return MISSING;
  if (value === null) return NULL;
  if (typeof value === "number") return "3" + numberKey(value);
  if (typeof value === "string") return "4" + inByteOrder(value) + "\0\x01";
  if (typeof value === "boolean") return value ? "71" : "70";
  const inner = (part: unknown) => keyOf(part, depth + 1);
  if (Array.isArray(value)) return `6${depth < MAX_DEPTH ? value.map(inner).join("") : ""}\0`;
  const members = depth < MAX_DEPTH ? Object.entries(value).map(([name, part]) => keyOf(name) + inner(part)) : [];
  return `5${members.sort().join("")}\0`;
}

export const same = (one: unknown, other: unknown) => one === other || keyOf(one) === keyOf(other);
export const isAmong = (values: readonly unknown[], value: unknown) => values.some((each) => same(each, value));
export const compare = (one: string, other: string) => (one < other ? -1 : one > other ? 1 : 0);

/** UTF-16 puts surrogate pairs before U+E000, and UTF-8 puts them last. */
export const inByteOrder = (text: string) =>
  text.replace(OUT_OF_ORDER, (unit) => {
    const code = unit.charCodeAt(0);
    return code === 0 ? "\0\x02" : String.fromCharCode(code < 0xe000 ? code + 0x2000 : code - 0x800);
  });

function numberKey(value: number): string {
  bits.setFloat64(0, value || 0);
  const flip = value < 0 ? 0xffff : 0;
  const unit = (at: number) => bits.getUint16(at) ^ flip;
  return String.fromCharCode(bits.getUint16(0) ^ (flip | 0x8000), unit(2), unit(4), unit(6));
}
