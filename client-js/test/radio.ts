// Proxies on loopback that fail on request.

import { once } from "node:events";
import { createServer as createHttpServer, request as httpRequest } from "node:http";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { pipeline } from "node:stream";
import { buffer } from "node:stream/consumers";

abstract class Proxy {
  readonly #sockets = new Set<Socket>();
  protected abstract readonly server: Server;
  isCut = false;

  /** @param target a host and a port */
  constructor(public target: string) {}

  get address() {
    return `127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  async start() {
    this.server.on("connection", (socket) => {
      this.#sockets.add(socket.on("close", () => this.#sockets.delete(socket)));
      if (this.isCut) socket.destroy();
    });
    await once(this.server.listen(0, "127.0.0.1").unref(), "listening");
    return this;
  }

  cut() {
    this.isCut = true;
    this.#sockets.forEach((socket) => socket.destroy());
  }

  heal() {
    this.isCut = false;
  }
}

/** Between a train and its depot. */
export class Radio extends Proxy {
  protected readonly server = createServer((socket) => {
    const [host, port] = this.target.split(":");
    pipeline(socket, connect(Number(port), host), socket, () => socket.destroy());
  });
}

export type Fate = "pass" | "lose the request" | "lose the answer" | "hold the request";

/** Between a tablet and a replica. */
export class WiFi extends Proxy {
  /** Decides for each write. */
  fate: (path: string) => Fate = () => "pass";
  /** A sync's answer is cut after so many bytes. */
  syncBytes = Infinity;
  /** Each delivers a write whose sender has given up on it, and gives the status of its answer. */
  readonly held: (() => Promise<number | undefined>)[] = [];
  onLostAnswer = () => {};

  get url() {
    return `http://${this.address}`;
  }

  /** The next such write is saved, and the tablet is out of range before it hears so. */
  leaveDuring(write: RegExp): Promise<void> {
    this.fate = (path) => (write.test(path) ? "lose the answer" : "pass");
    return new Promise((resolve) => {
      this.onLostAnswer = () => {
        this.fate = () => "pass";
        this.cut();
        resolve();
      };
    });
  }

  protected readonly server = createHttpServer(async (request, response) => {
    const { method, url: path = "", headers } = request;
    try {
      const body = await buffer(request);
      const forward = async () => {
        const passed = httpRequest(`http://${this.target}`, { method, path, headers, agent: false });
        return (await once(passed.on("error", () => {}).end(body), "response"))[0];
      };
      const fate = /^(PUT|POST|DELETE)$/.test(method!) && !path.startsWith("/v1/sync") ? this.fate(path) : "pass";
      if (fate === "hold the request")
        this.held.push(() =>
          forward().then(
            (late) => late.resume().statusCode,
            () => undefined,
          ),
        );
      if (fate === "lose the answer") await buffer(await forward()).then(this.onLostAnswer);
      if (fate !== "pass") return void response.destroy();
      const answer = await forward();
      response.writeHead(answer.statusCode, answer.headers).on("close", () => answer.destroy());
      let leftBytes = path.startsWith("/v1/sync") ? this.syncBytes : Infinity;
      for await (const piece of answer) {
        await new Promise((resolve) => response.write(piece.subarray(0, leftBytes), resolve));
        if ((leftBytes -= piece.length) < 0) return void response.destroy();
      }
      response.end();
    } catch {
      response.destroy();
    }
  });
}
