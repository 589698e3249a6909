import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { Tideline } from "../../../client-js/dist/index.js";

const LAUNCHER = fileURLToPath(new URL("../../../bin/tideline", import.meta.url));

/** Real replicas, whose processes and data end with this program. */
export class Fleet {
  #folder = mkdtempSync(join(tmpdir(), "tideline-crew-"));
  #adminToken = randomUUID();
  #processes = [];

  constructor() {
    writeFileSync(join(this.#folder, "tokens"), `admin ${this.#adminToken}`);
    process.on("exit", () => {
      this.#processes.forEach((replica) => replica.kill("SIGKILL"));
      rmSync(this.#folder, { recursive: true, maxRetries: 10 });
    });
  }

  async start(name, ...flags) {
    const common = [
      `--name=${name}`,
      `--data=${name}`,
      "--tokens=tokens",
      "--http=127.0.0.1:0",
      "--listen=127.0.0.1:0",
    ];
    const replica = spawn(LAUNCHER, ["serve", ...common, ...flags], { cwd: this.#folder });
    this.#processes.push(replica);
    createInterface(replica.stderr).on("line", (line) => / (INFO|WARN) /.test(line) || console.error(line));
    for await (const line of createInterface(replica.stdout)) {
      const [, http, listen] = /http=(\S+) listen=(\S+)/.exec(line);
      const clientFor = (token) => new Tideline({ url: `http://${http}`, token });
      return { http, listen, clientFor, client: clientFor(this.#adminToken) };
    }
    throw new Error(`${name} did not start`);
  }
}
