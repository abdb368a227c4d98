import assert from "node:assert/strict";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { pipeline } from "node:stream";
import type { TestContext } from "node:test";
import { type Browser, chromium, type Page } from "playwright-core";
import { openPage, waitForText } from "./pages";

function findDemoOutput(pattern: RegExp): string {
  const file = process.env.CIREDA_DEMO_OUTPUT;
  assert(file, "CIREDA_DEMO_OUTPUT must name a file with the output of a running `cireda demo`");
  const match = pattern.exec(readFileSync(file, "utf8"))?.[1];
  assert(match, `${file} does not match ${pattern}`);
  return match;
}

/** Of a node that was started for one file, or else of the demo's first. */
const NODE_DIRECTORY =
  process.env.CIREDA_NODE_DIRECTORY ?? `${findDemoOutput(/Cluster directory: (.+)/)}/n1`;
const {
  node,
  adminToken: ADMIN_TOKEN,
}: { node: { host: string; httpPort: number }; adminToken: string } = JSON.parse(
  readFileSync(`${NODE_DIRECTORY}/node.json`, "utf8"),
);

/** Returns what the demo has printed under `pattern`, or `ownValue` without a demo. */
function findSetting(pattern: RegExp, ownValue: string): string {
  return process.env.CIREDA_NODE_DIRECTORY ? ownValue : findDemoOutput(pattern);
}

const NODE_URL = `https://${node.host}:${node.httpPort}`;
export const CONSOLE_URL = new URL(findSetting(/Console: +(\S+)/, `${NODE_URL}/console/`));
export const TABLET_URL = new URL(findSetting(/Tablet: +(\S+)/, `${NODE_URL}/tablet/`));

function computeKeyDigest(): string {
  const { publicKey } = new X509Certificate(readFileSync(`${NODE_DIRECTORY}/cert.pem`));
  return createHash("sha256")
    .update(publicKey.export({ type: "spki", format: "der" }))
    .digest("base64");
}

/** Trusts the node's certificate through the option that the demo prints. */
export const LAUNCH_OPTIONS = {
  executablePath: process.env.CIREDA_CHROMIUM,
  args: [
    `--ignore-certificate-errors-spki-list=${findSetting(/-spki-list=(\S+)/, computeKeyDigest())}`,
    "--disable-gpu",
    "--disable-quic",
  ],
};

export function launchBrowser(): Promise<Browser> {
  return chromium.launch(LAUNCH_OPTIONS);
}

function waitUntilLoaded(page: Page): Promise<void> {
  return page.getByText("Loading…").first().waitFor({ state: "detached" });
}

export async function saveScreenshot(page: Page, name: string): Promise<void> {
  await waitUntilLoaded(page);
  await page.screenshot({ path: `target/screenshots/${name}.png` });
}

/** Saves the whole page at desktop and phone widths, and checks that it fits a phone. */
export async function checkLayout(page: Page, name: string): Promise<void> {
  await waitUntilLoaded(page);
  for (const width of [390, 1360]) {
    await page.setViewportSize({ width, height: 800 });
    await page.screenshot({ path: `target/screenshots/${name}-${width}.png`, fullPage: true });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
  }
}

/** Calls the API from the origin of `page`, as the admin unless `token` is given. */
export function callAsAdmin<Reply>(
  page: Page,
  path: string,
  body?: object,
  { method = body ? "POST" : "GET", token = ADMIN_TOKEN }: { method?: string; token?: string } = {},
): Promise<Reply> {
  const request = {
    method,
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify(body),
  };
  return page.evaluate(
    async ([url, init]) => {
      const response = await fetch(url, init);
      return response.ok ? response.json() : Promise.reject(new Error(await response.text()));
    },
    [path, request] as const,
  );
}

/** Returns the fragment of a one-time sign-in link. */
export async function issueSignInFragment(page: Page, kind: "user" | "device", id: string) {
  const { code } = await callAsAdmin<{ code: string }>(page, "/v1/sign-in-codes", { kind, id });
  return `#code=${code}`;
}

/** Returns once the console has replaced its previous page by that of `route`, and has loaded it. */
export async function openRoute(page: Page, route: string): Promise<void> {
  await page.evaluate(async (hash) => {
    const previousHash = location.hash;
    location.hash = hash;
    if (location.hash !== previousHash) {
      // The console's own listener is the earlier one.
      await new Promise((resolve) => addEventListener("hashchange", resolve, { once: true }));
    }
  }, `#/${route}`);
  await waitUntilLoaded(page);
}

let userCount = 0;

/** Opens `route` of the console as a new user who has `role`. */
export async function openConsole(
  test: TestContext,
  browser: Browser,
  role: "admin" | "auditor" | "steward",
  route: string,
): Promise<Page> {
  const page = await openPage(test, browser, new URL("/console/", CONSOLE_URL));
  const user = { userId: `${role}-${1000 + ++userCount}`, role };
  await callAsAdmin(page, "/v1/users", user);
  await page.goto(page.url() + (await issueSignInFragment(page, "user", user.userId)));
  await waitForText(page, "Leader");
  assert.equal(new URL(page.url()).hash, "");
  await openRoute(page, route);
  return page;
}

/** Starts a TCP proxy to the node. Unlike emulation, its outage also affects the service worker. */
export async function startTabletLink(test: TestContext) {
  const sockets = new Set<Socket>();
  let isConnected = true;
  const server = createServer((socket) => {
    if (isConnected) {
      sockets.add(socket);
      pipeline(socket, connect(Number(TABLET_URL.port), TABLET_URL.hostname), socket, () => {});
    } else {
      socket.destroy();
    }
  });
  await once(server.listen(0, TABLET_URL.hostname), "listening");
  const url = new URL(TABLET_URL);
  url.port = String((server.address() as AddressInfo).port);

  function setConnected(connected: boolean): void {
    isConnected = connected;
    for (const socket of sockets) {
      socket.destroy();
    }
  }

  test.after(() => {
    setConnected(false);
    server.close();
  });
  return { url, setConnected };
}
