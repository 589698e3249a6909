import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname } from "node:path";

const TYPES = { ".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".mjs": "text/javascript" };

/**
 * Serves a folder, and the client under /client-js/. Returns its origin.
 *
 * @param calls by method and path, each of which gives some JSON
 */
export async function serve(folder, calls) {
  const server = createServer(async ({ method, url, headers }, answer) => {
    const send = (status, type, body) => answer.writeHead(status, { "Content-Type": type }).end(body);
    if (headers.host !== host) return send(403, "text/plain", `Open http://${host}/.`);
    const path = url === "/" ? "/index.html" : url;
    const call = calls[`${method} ${path}`];
    if (call) return send(200, "application/json", JSON.stringify(call() ?? {}));
    const type = /^(\/[\w-][\w.-]*)+$/.test(path) && TYPES[extname(path)];
    const file = new URL((path.startsWith("/client-js/") ? "../../../" : folder) + path.slice(1), import.meta.url);
    const content = type && (await readFile(file).catch(() => undefined));
    return content ? send(200, type, content) : send(404, "text/plain", "There is no such page.");
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const host = `127.0.0.1:${server.address().port}`;
  return `http://${host}`;
}
