// Keeps the tablet app's files available offline. API requests are never intercepted or cached.
const worker = self as unknown as ServiceWorkerGlobalScope;

/** Subresource integrity values by relative URL, set by build-worker.js. */
declare const FILE_DIGESTS: Record<string, string>;

const CACHE_NAME = "cireda-tablet";
const FILE_REQUESTS = Object.entries(FILE_DIGESTS).map(
  ([url, integrity]) => new Request(url, { integrity, cache: "no-store" }),
);

// A changed file changes this script, which makes the browser install it again. addAll stores all
// files or none, and the digests keep out a proxy's own page and a mixture of releases.
worker.addEventListener("install", (event) => {
  void worker.skipWaiting();
  event.waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(FILE_REQUESTS)));
});

/** Returns whether every file is cached, after downloading them again if one is missing. */
async function repairCache(): Promise<boolean> {
  const cache = await caches.open(CACHE_NAME);
  const responses = await Promise.all(FILE_REQUESTS.map((request) => cache.match(request)));
  try {
    if (responses.includes(undefined)) {
      await cache.addAll(FILE_REQUESTS);
    }
    return true;
  } catch {
    // The server may have the files of a later release, which only its own worker accepts.
    worker.registration.update().catch(() => {});
    return false;
  }
}

worker.addEventListener("message", (event) => {
  event.waitUntil(repairCache().then((isComplete) => event.ports[0]?.postMessage(isComplete)));
});

worker.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  const rootUrl = new URL("./", worker.location.href).href;
  if (`${origin}${pathname}/` === rootUrl) {
    event.respondWith(Response.redirect(rootUrl));
    return;
  }
  const request = FILE_REQUESTS.find(
    ({ url }) => url === origin + pathname.replace(/index\.html$/, ""),
  );
  if (request) {
    event.respondWith(caches.match(request).then((cached) => cached ?? fetch(event.request)));
  }
});
