import { NoAnswer } from "./errors.js";
import type { Bytes } from "./streams.js";

const FIRST_LINE_BYTES = 16;
const PREFIX_BYTES = 8;
const VERSION_WITHOUT_PARCELS = 2;

/**
 * A backup that cannot end before its last part, since a proxy may give a proper end to half an answer. After the first
 * line, each part is `length:4 checksum:4 bytes`. An empty part ends the snapshot, and another ends the parcels.
 */
export function wholeBackup(bytes: Bytes): Bytes {
  const prefix = new DataView(new ArrayBuffer(PREFIX_BYTES));
  let prefixBytesRead = 0;
  let position = 0;
  let nextPrefixPosition = FIRST_LINE_BYTES;
  let emptyPartsToCome = 2;
  return bytes.pipeThrough(
    new TransformStream<Uint8Array<ArrayBuffer>, Uint8Array<ArrayBuffer>>({
      transform(piece, controller) {
        const start = position;
        position += piece.length;
        if (piece[FIRST_LINE_BYTES + PREFIX_BYTES - start] === VERSION_WITHOUT_PARCELS) emptyPartsToCome--;
        while (nextPrefixPosition < position) {
          prefix.setUint8(prefixBytesRead++, piece[nextPrefixPosition++ - start]!);
          if (prefixBytesRead === PREFIX_BYTES) {
            prefixBytesRead = 0;
            nextPrefixPosition += prefix.getUint32(0);
            if (prefix.getUint32(0) === 0) emptyPartsToCome--;
          }
        }
        controller.enqueue(piece);
      },
      flush() {
        if (emptyPartsToCome > 0) throw new NoAnswer("the backup was cut short");
      },
    }),
  );
}
