// Runs the application with a fleet of its own, on loopback, until Ctrl-C.

import { readFileSync } from "node:fs";
import { Fleet } from "./fleet.mjs";
import { Link } from "./link.mjs";
import { serve } from "./site.mjs";

const CREW = { "train-1": "ann", "train-2": "ben" };

const read = (name) => JSON.parse(readFileSync(new URL(name, import.meta.url)));
const fleet = new Fleet();
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit());

const depot = await fleet.start("depot-1", "--role=depot", "--new-fleet");
await depot.client.collection("jobs").putRules({ schema: read("job.schema.json"), history: true });
await depot.client.users.putRole("line-12", { write: ["jobs/L12.", "stock/L12"] });
await depot.client.users.put("office", { write: ["jobs", "stock"] });
await depot.clientFor((await depot.client.users.issueToken("office")).token).batch(read("records.json"));

const links = new Map();
const tablets = await Promise.all(
  Object.entries(CREW).map(async ([name, user]) => {
    await depot.client.users.put(user, { roles: ["line-12"] });
    const { token } = await depot.client.users.issueToken(user);
    const [radio, wifi] = [await Link.open(), await Link.open()];
    const settings = { url: `http://${wifi.address}`, badges: [{ user, token }] };
    const site = await serve("../app/", { "GET /settings.json": () => settings });
    radio.target = depot.listen;
    const train = await fleet.start(name, "--role=train", `--peer=${radio.address}`, `--allow-origin=${site}`);
    wifi.target = train.http;
    await train.client.status({ waitFor: "current", timeout: "2m" });
    links.set(`${name}/radio`, radio).set(`${name}/wifi`, wifi);
    return { name, site };
  }),
);

const switches = [...links].flatMap(([path, link]) => [
  [`PUT /${path}`, () => link.cut()],
  [`DELETE /${path}`, () => link.mend()],
]);
const cuts = () => [...links].filter(([, link]) => link.isCut).map(([path]) => path);
const desk = await serve("./", {
  "GET /tablets.json": () => ({ tablets, cuts: cuts() }),
  ...Object.fromEntries(switches),
});
console.log(`Open ${desk}/ for two crews' tablets. Ctrl-C stops the fleet, and deletes its data.`);
