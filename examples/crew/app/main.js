import { Locked } from "tideline-client";
import { JobView } from "./detail.js";
import { byId, complain } from "./dom.js";
import { Line } from "./line.js";
import { showList } from "./list.js";
import { showQueue, showStatus } from "./outbox.js";
import { takeReports } from "./report.js";
import { askForNewToken, noteUnsent, openSession, signOut } from "./session.js";
import "./taps.js";

// A locked copy asks for a new token instead.
addEventListener("unhandledrejection", ({ reason }) => reason instanceof Locked || complain(reason));
for (const close of document.querySelectorAll("[data-close]")) close.onclick = () => close.closest("dialog").close();

const { client, tablet, session } = await openSession();
const line = new Line(client, tablet, session.line);
const view = new JobView(line, byId("job"), () => select(undefined));
let jobs;
let stock;
let selected;

function select(id) {
  selected = id;
  draw();
}

function draw() {
  showList(byId("jobs"), jobs, selected, select);
  const job = jobs?.find(({ id }) => id === selected);
  byId("work").classList.toggle("has-job", job !== undefined);
  view.show(job, stock);
}

async function follow(stream, onEach) {
  for await (const value of stream) onEach(value);
}

byId("line").textContent = `Line ${session.line.slice(1)}`;
byId("user").textContent = session.user;
byId("sign-out").onclick = async () => signOut(await tablet.status());
byId("sync").onclick = () => byId("outbox").showModal();
takeReports(line, select);

follow(line.liveJobs(), (records) => draw((jobs = records)));
follow(line.liveStock(), (counts) => draw((stock = counts)));
follow(tablet.liveQueue(), (edits) => showQueue(edits, tablet, (id) => line.titleOf(id)));
follow(tablet.liveStatus(), (status) => {
  showStatus(status);
  view.noteLink(status.state);
  noteUnsent(status);
  askForNewToken(status);
});
draw();
byId("work").hidden = false;

// So that the page itself loads with no network. Without one, it came from there already.
await navigator.serviceWorker.register("worker.js");
const loaded = performance.getEntriesByType("resource").map(({ name }) => name);
const files = new Set([location.href, ...loaded.filter((url) => url.startsWith(`${origin}/`))]);
await (await caches.open("page")).addAll([...files]).catch(() => {});
await navigator.serviceWorker.ready;
document.body.dataset.worksOffline = "";
