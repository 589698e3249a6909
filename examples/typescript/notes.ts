// Saves notes on an empty replica, and reads them back. Its argument is the replica's URL.
import { Tideline } from "tideline-client";

interface Note {
  text: string;
  pinned: boolean;
}

const notes = new Tideline({ url: process.argv[2]! }).collection<Note>("notes");
await notes.put("N1", { text: "Check the points at km 12", pinned: false });
await notes.patch("N1", { pinned: true });

const { records } = await notes.query({ selector: { pinned: true } });
console.log(`pinned: ${records.map(({ body }) => body.text).join()}`);
console.log(`notes: ${await notes.count({}, { conflicts: "any" })}`);
