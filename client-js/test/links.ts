// The links that tests cut.

import { once } from "node:events";
import { createServer, type IncomingMessage, request } from "node:http";
import { type AddressInfo, connect, createServer as createTcpServer, type Server, type Socket } from "node:net";
import type { Replica } from "./replica.js";

abstract class Link {
  readonly #sockets = new Set<Socket>();
  protected abstract readonly server: Server;
  protected target?: Replica;

  get address() {
    return `127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  get near() {
    return this.target;
  }

  async open(target?: Replica) {
    this.target = target;
    this.server.on("connection", (socket) => this.#sockets.add(socket.on("close", () => this.#sockets.delete(socket))));
    await once(this.server.listen(0, "127.0.0.1").unref(), "listening");
    return this;
  }

  /** Ends its connections, and leads to this replica from now on, or to none. */
  leadTo(target?: Replica) {
    this.target = target;
    this.#sockets.forEach((socket) => socket.destroy());
  }
}

/** A train's link to its depot. */
export class Radio extends Link {
  protected readonly server = createTcpServer((near) => {
    if (!this.target) return near.destroy();
    const far = connect(Number(this.target.listen.split(":")[1]), "127.0.0.1");
    for (const socket of [near, far])
      socket.on("error", () => {}).on("close", () => [near, far].map((end) => end.destroy()));
    near.pipe(far).pipe(near);
  });
}

const isWrite = ({ method, url }: IncomingMessage) => method === "PUT" || (method === "POST" && url === "/v1/batch");

/** A tablet's link. As on real trains, one address leads to whichever replica is near. */
export class Wifi extends Link {
  /** How many writes have reached a replica. */
  writes = 0;
  /** As a proxy would, it refuses a larger body by itself. */
  mostBytes = Infinity;
  /** Is told each write that reaches a replica, and each question about deliveries with its answer. */
  overhear?: (url: string, text: string, isAnswer: boolean) => void;
  #loss?: { what: "request" | "answer"; done: () => void; fromWrite: number };

  protected readonly server = createServer((asked, answer) => {
    const loss = isWrite(asked) && this.writes >= (this.#loss?.fromWrite ?? 0) ? this.#loss : undefined;
    const lose = () => {
      this.#loss = undefined;
      this.leadTo(undefined);
      loss!.done();
    };
    if (!this.target) return answer.destroy();
    if (Number(asked.headers["content-length"]) > this.mostBytes) return answer.writeHead(413).end();
    if (loss?.what === "request") return lose();
    if (isWrite(asked)) this.writes++;
    const { method, headers } = asked;
    const passed = request(`http://${this.target.http}${asked.url}`, { method, headers, agent: false }, (given) => {
      if (loss) return lose();
      if (asked.url === "/v1/deliveries") this.#listenTo(given, asked.url, true);
      answer.writeHead(given.statusCode!, given.headers).flushHeaders();
      given.on("error", () => answer.destroy()).pipe(answer);
    });
    if (isWrite(asked) || asked.url === "/v1/deliveries") this.#listenTo(asked, asked.url!, false);
    answer.on("close", () => passed.destroy());
    asked.pipe(passed.on("error", () => answer.destroy()));
  });

  #listenTo(message: IncomingMessage, url: string, isAnswer: boolean) {
    if (!this.overhear) return;
    let text = "";
    message
      .on("data", (bytes: Buffer) => (text += String(bytes)))
      .on("end", () => this.overhear?.(url, text, isAnswer));
  }

  /** The tablet goes out of range during its next write, after any that it is to make first. It resolves then. */
  loseNext(what: "request" | "answer", writesFirst = 0): Promise<void> {
    return new Promise((done) => (this.#loss = { what, done, fromWrite: this.writes + writesFirst }));
  }
}
