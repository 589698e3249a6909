import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { Tideline } from "tideline-client";

const LAUNCHER = fileURLToPath(new URL("../../bin/tideline", import.meta.url));
export const TOKEN = "admin-0123456789abcdef";

/** A real replica that asks for a token, and keeps its ports through restarts. */
export class Replica {
  readonly #folder = mkdtempSync(join(tmpdir(), "tideline-"));
  #process?: ChildProcess;
  http = "127.0.0.1:0";
  listen = "127.0.0.1:0";

  constructor(readonly name: string) {
    writeFileSync(join(this.#folder, "tokens"), `admin ${TOKEN}`);
  }

  get client() {
    return new Tideline({ url: `http://${this.http}`, token: async () => TOKEN });
  }

  async start(...flags: string[]) {
    const role = this.name.split("-")[0];
    const settings = { name: this.name, role, data: "data", tokens: "tokens", http: this.http, listen: this.listen };
    const all = [...Object.entries(settings).map(([flag, value]) => `--${flag}=${value}`), ...flags];
    if (role === "depot" && !this.#process) all.push("--new-fleet");
    this.#process = spawn(LAUNCHER, ["serve", ...all], { cwd: this.#folder, stdio: ["ignore", "pipe", "ignore"] });
    for await (const line of createInterface(this.#process.stdout!)) {
      [, this.http, this.listen] = /http=(\S+) listen=(\S+)/.exec(line) as unknown as [string, string, string];
      return this;
    }
    throw new Error(`${this.name} did not start`);
  }

  /** Issues its certificate, and returns the flags that make it serve HTTPS. */
  certify() {
    const certs = (...args: string[]) => execFileSync(LAUNCHER, ["certs", ...args], { cwd: this.#folder });
    certs("init");
    certs("issue", "--host=127.0.0.1", this.name);
    return [`--tls=certs/${this.name}`, "--http-tls"];
  }

  signal(signal: "SIGSTOP" | "SIGCONT") {
    this.#process!.kill(signal);
  }

  async kill() {
    if (this.#process?.kill("SIGKILL")) await once(this.#process, "exit");
  }

  wipe() {
    rmSync(join(this.#folder, "data"), { recursive: true });
  }

  async remove() {
    await this.kill();
    rmSync(this.#folder, { recursive: true });
  }
}

export async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const found = [];
  for await (const item of items) found.push(item);
  return found;
}
