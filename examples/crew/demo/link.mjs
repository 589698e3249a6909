import { once } from "node:events";
import { connect, createServer } from "node:net";

/** Passes connections on to `target`, unless it is cut. */
export class Link {
  target;
  isCut = false;
  #sockets = new Set();
  #server = createServer((near) => {
    if (this.isCut || !this.target) return near.destroy();
    const [host, port] = this.target.split(":");
    const ends = [near, connect(Number(port), host)];
    const end = () => ends.forEach((socket) => this.#sockets.delete(socket.destroy()));
    for (const socket of ends) this.#sockets.add(socket.setNoDelay().on("error", end).on("close", end));
    near.pipe(ends[1]).pipe(near);
  });

  static async open() {
    const link = new Link();
    await once(link.#server.listen(0, "127.0.0.1"), "listening");
    return link;
  }

  get address() {
    return `127.0.0.1:${this.#server.address().port}`;
  }

  cut() {
    this.isCut = true;
    this.#sockets.forEach((socket) => socket.destroy());
  }

  mend() {
    this.isCut = false;
  }
}
