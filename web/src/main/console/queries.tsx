import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { Form, Notice } from "../shared/components";
import { ApiError } from "../shared/http";
import type { Schemas } from "../shared/schemas";
import { RELOAD_EVENT } from "./routes";
import { callApi, sendAsUser } from "./session";

const REFRESH_INTERVAL_MS = 2000;
const REFRESH_TIMEOUT_MS = 3000;
const MAX_EMPTY_PAGE_COUNT = 20;

interface QueryProps<Reply> {
  /** A change of it loads again. */
  path: string;
  /** Replaces the default loader, a GET of `path`. */
  load?(path: string): Promise<Reply>;
  /** Reloads periodically instead of retrying, and replaces the reply by the node's refusal or silence. */
  isLive?: boolean;
  children(reply: Reply, reload: () => void): ComponentChildren;
}

/** Loads `path` and renders the reply, a progress message or the error. */
export function Query<Reply>({
  path,
  isLive,
  load = isLive ? sendAsUser : callApi,
  children,
}: QueryProps<Reply>) {
  const [outcome, setOutcome] = useState<{ path: string; reply?: Reply; error?: Error }>();
  const [loadCount, setLoadCount] = useState(0);
  const reload = () => setLoadCount((count) => count + 1);

  useEffect(() => {
    addEventListener(RELOAD_EVENT, reload);
    return () => removeEventListener(RELOAD_EVENT, reload);
  }, []);

  useEffect(() => {
    let isCurrent = true;
    const silence = new Error(
      `${location.host} is not answering, so the current state is unknown.`,
    );
    // A node without a quorum refuses slowly, and its last reason says more.
    const reportTimeout = () =>
      setOutcome((last) =>
        last?.path === path && last.error instanceof ApiError ? last : { path, error: silence },
      );
    let timer = isLive ? window.setTimeout(reportTimeout, REFRESH_TIMEOUT_MS) : undefined;
    void load(path)
      .then(
        (reply) => ({ path, reply }),
        (error: Error) => ({
          path,
          error: isLive && !(error instanceof ApiError) ? silence : error,
        }),
      )
      .then((loaded) => {
        if (isCurrent) {
          setOutcome(loaded);
          clearTimeout(timer);
          timer = isLive ? window.setTimeout(reload, REFRESH_INTERVAL_MS) : undefined;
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
  for await (const page of iteratePages<Page>(path, body)) {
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
export async function* iteratePages<Page extends Schemas["Page"]>(
  path: string,
  body?: object | string,
): AsyncGenerator<Page> {
  for (let next: string | undefined = path; next;) {
    const page: Page = await callApi(next, body);
    yield page;
    next = page.next;
  }
}

function isEmptyPage(page: Schemas["Page"]): boolean {
  return !Object.values(page).some((value) => Array.isArray(value) && value.length > 0);
}

/** A filtered list may have empty pages before its next item. */
async function loadNextItems<Page extends Schemas["Page"]>(path: string): Promise<Page> {
  let page = await callApi<Page>(path);
  for (let count = 1; count < MAX_EMPTY_PAGE_COUNT && page.next && isEmptyPage(page); count++) {
    page = await callApi<Page>(page.next);
  }
  return page;
}

interface PagesProps<Page> {
  first: Page;
  children(pages: Page[]): ComponentChildren;
}

/** Renders `first` and the further pages that the user requests. */
export function Pages<Page extends Schemas["Page"]>({ first, children }: PagesProps<Page>) {
  const [loaded, setLoaded] = useState([first]);
  const pages = loaded[0] === first ? loaded : [first];
  const next = pages.at(-1)?.next;
  return (
    <>
      {next && pages.every(isEmptyPage) ? <p class="muted">None so far.</p> : children(pages)}
      {next && (
        <Form onSubmit={async () => setLoaded([...pages, await loadNextItems<Page>(next)])}>
          <button type="submit">Load the next page</button>
        </Form>
      )}
    </>
  );
}

/** Loads the first page of `path`, and further ones on request. */
export function PagedQuery<Page extends Schemas["Page"]>({
  path,
  children,
}: { path: string } & Pick<PagesProps<Page>, "children">) {
  return (
    <Query<Page> path={path} load={loadNextItems}>
      {(first) => <Pages first={first}>{children}</Pages>}
    </Query>
  );
}
