import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { Form, Notice } from "../shared/components";
import { ApiError } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { callApi } from "./session";

interface QueryProps<Reply> {
  path: string;
  /** Replaces the default loader, a GET of `path`. */
  load?(path: string): Promise<Reply>;
  refreshMs?: number;
  children(reply: Reply, reload: () => void): ComponentChildren;
}

/** Loads `path` and renders the reply, a progress message or the error. */
export function Query<Reply>({ path, load = callApi, refreshMs, children }: QueryProps<Reply>) {
  const [outcome, setOutcome] = useState<{ path: string; reply?: Reply; error?: Error }>();
  const [loadCount, setLoadCount] = useState(0);
  const reload = () => setLoadCount((count) => count + 1);

  useEffect(() => {
    let isCurrent = true;
    let timer: number | undefined;
    void load(path)
      .then(
        (reply) => ({ path, reply }),
        (error: Error) => ({ path, error }),
      )
      .then((loaded) => {
        if (isCurrent) {
          setOutcome(loaded);
          timer = refreshMs && window.setTimeout(reload, refreshMs);
        }
      });
    return () => {
      isCurrent = false;
      clearTimeout(timer);
    };
  }, [path, loadCount]);

  // The reply to an earlier path must never appear under the current one's heading.
  if (outcome?.path !== path) {
    return <p class="muted">Loading…</p>;
  }
  if (outcome.error instanceof ApiError && outcome.error.status === 403) {
    return <Notice tone="neutral">Your role may not read this. {outcome.error.message}</Notice>;
  }
  if (outcome.error) {
    return (
      <Notice tone="critical">
        {outcome.error.message}
        <button type="button" onClick={reload}>
          Retry
        </button>
      </Notice>
    );
  }
  return <>{children(outcome.reply as Reply, reload)}</>;
}

/** Loads an answer whose lists continue on later pages, and joins them. */
export async function loadJoined<Page extends Schemas["Page"]>(
  path: string,
  body?: object,
): Promise<Page> {
  const joined: Record<string, unknown> = {};
  for (const page of await loadPages<Page>(path, body)) {
    for (const [name, value] of Object.entries(page)) {
      const earlier = joined[name];
      joined[name] =
        Array.isArray(earlier) && Array.isArray(value)
          ? [...new Set([...earlier, ...value])]
          : value;
    }
  }
  delete joined.next;
  return joined as Page;
}

/** Follows `next` from `path` until the last page. */
export async function loadPages<Page extends Schemas["Page"]>(
  path: string,
  body?: object,
): Promise<Page[]> {
  const pages: Page[] = [];
  for (let next: string | undefined = path; next;) {
    const page: Page = await callApi(next, body);
    pages.push(page);
    next = page.next;
  }
  return pages;
}

interface PagesProps<Page> {
  first: Page;
  /** Posted to each `next`, for a list that a POST returned. */
  body?: string;
  children(pages: Page[]): ComponentChildren;
}

/** Renders `first` and the further pages that the user requests. */
export function Pages<Page extends Schemas["Page"]>({ first, body, children }: PagesProps<Page>) {
  const [loaded, setLoaded] = useState([first]);
  const pages = loaded[0] === first ? loaded : [first];
  const next = pages.at(-1)?.next;
  return (
    <>
      {children(pages)}
      {next && (
        <Form onSubmit={async () => setLoaded([...pages, await callApi<Page>(next, body)])}>
          <button type="submit">Load the next page</button>
        </Form>
      )}
    </>
  );
}
