// Serves the page's own files from the cache if the network does not answer in time. main.js fills the cache.

const PATIENCE_MILLIS = 2000;

addEventListener("activate", (event) => event.waitUntil(clients.claim()));

addEventListener("fetch", (event) => {
  if (event.request.url.startsWith(`${origin}/`)) event.respondWith(fetchOrRecall(event.request));
});

async function fetchOrRecall(request) {
  const kept = await caches.match(request);
  return kept ? fetch(request.url, { signal: AbortSignal.timeout(PATIENCE_MILLIS) }).catch(() => kept) : fetch(request);
}
