import { NoAnswer } from "./errors.js";
import type { Bytes } from "./streams.js";

const FIRST_LINE_BYTES = 16;
const PREFIX_BYTES = 8;
const MOST_HEADER_BYTES = 64 << 20;
const CLOCK_ID_BYTES = 8;

/** By version: a snapshot, then parcels too, and then files between them. Later versions have files if a field says so. */
const SECTIONS: Record<number, number> = { 2: 1, 3: 2, 4: 3 };

/** Twice the number of that field. */
const HAS_FILES_KEY = 12;

/**
 * A backup that cannot end before its last part, since a proxy may give a proper end to half an answer. After the first
 * line, each part is `length:4 checksum:4 bytes`. The first is the header, which says how many sections follow.
 * An empty part ends each.
 */
export function wholeBackup(bytes: Bytes): Bytes {
  const prefix = new DataView(new ArrayBuffer(PREFIX_BYTES));
  let prefixBytesRead = 0;
  let position = 0;
  let nextPrefixPosition = FIRST_LINE_BYTES;
  let header: Uint8Array | undefined;
  let emptyParts = 0;
  return bytes.pipeThrough(
    new TransformStream<Uint8Array<ArrayBuffer>, Uint8Array<ArrayBuffer>>({
      transform(piece, controller) {
        const start = position;
        position += piece.length;
        while (nextPrefixPosition < position) {
          prefix.setUint8(prefixBytesRead++, piece[nextPrefixPosition++ - start]!);
          if (prefixBytesRead === PREFIX_BYTES) {
            prefixBytesRead = 0;
            nextPrefixPosition += prefix.getUint32(0);
            header ??= new Uint8Array(Math.min(prefix.getUint32(0), MOST_HEADER_BYTES));
            if (prefix.getUint32(0) === 0) emptyParts++;
          }
        }
        const offset = start - FIRST_LINE_BYTES - PREFIX_BYTES;
        if (header && offset < header.length)
          header.set(piece.subarray(Math.max(0, -offset), header.length - offset), Math.max(0, offset));
        controller.enqueue(piece);
      },
      flush() {
        if (!header || emptyParts === 0 || emptyParts < sectionsAfter(header))
          throw new NoAnswer("the backup was cut short");
      },
    }),
  );
}

function sectionsAfter(header: Uint8Array): number {
  return SECTIONS[header[0]!] ?? (hasFiles(header) ? 3 : 2);
}

/** The replica's name, the time, the metadata and the clock map come before the numbered fields. */
function hasFiles(header: Uint8Array): boolean {
  let at = 1;
  const skip = (bytes: number) => (at += bytes);
  const varint = () => {
    let value = 0;
    for (let weight = 1; ; weight *= 128) {
      const next = header[at++] ?? 0;
      value += (next % 128) * weight;
      if (next < 128) return value;
    }
  };
  skip(varint());
  varint();
  skip(varint());
  for (let clocks = varint(); clocks > 0 && at < header.length; clocks--) {
    skip(CLOCK_ID_BYTES);
    varint();
  }
  while (at < header.length) {
    const [key, valueOrLength] = [varint(), varint()];
    if (key === HAS_FILES_KEY) return valueOrLength !== 0;
    if (key % 2 === 1) skip(valueOrLength);
  }
  return false;
}
