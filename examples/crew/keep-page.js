// A service worker that keeps the page itself, so that a tablet can load it with no network. Records never pass through it.

const SCRIPTS = ["main", "cards", "crew", "disputes", "photos", "replica", "session", "tablet", "client/tideline-client"];
const FILES = ["./", "index.html", "crew.css", "replica.json", ...SCRIPTS.map((name) => `${name}.js`)].map(
  (file) => new URL(file, location).href,
);

/** All or none, so that the kept files are of one version. */
const renew = async () => (await caches.open(registration.scope)).addAll(FILES.map((file) => new Request(file, { cache: "no-cache" })));

addEventListener("install", (event) => event.waitUntil(renew()));

// The kept files come first, since a weak signal would hold the page up. A new version is used from the next load.
addEventListener("fetch", (event) => {
  const file = event.request.url.split(/[?#]/)[0];
  if (!FILES.includes(file)) return;
  event.respondWith(caches.match(file).then((kept) => kept ?? fetch(event.request)));
});

addEventListener("message", (event) => event.waitUntil(renew().catch(() => {})));
