import { appendQuery, encodePath } from "../shared/http";

export const RELOAD_EVENT = "cireda-reload";

/** A location of the form `#/PAGE/ID?QUERY`. */
export interface Route {
  page: string;
  id: string;
  getParameter(name: string): string;
}

export function formatRoute(page: string, id = "", query: Record<string, string> = {}): string {
  return appendQuery(id ? encodePath`#/${page}/${id}` : `#/${page}`, query);
}

export function parseRoute(hash: string): Route {
  const [, page = "", id = "", query] = /^#\/([^/?]*)\/?([^?]*)\??(.*)$/.exec(hash) ?? [];
  const parameters = new URLSearchParams(query);
  return {
    page,
    // Unlike decodeURIComponent, this does not throw on a malformed escape.
    id: new URLSearchParams(`id=${id}`).get("id") ?? "",
    getParameter: (name) => parameters.get(name) ?? "",
  };
}

/** Loads the current route's data again if it is the same. */
export function navigateTo(...route: Parameters<typeof formatRoute>): void {
  const previousHash = location.hash;
  location.hash = formatRoute(...route);
  if (location.hash === previousHash) {
    dispatchEvent(new Event(RELOAD_EVENT));
  }
}
