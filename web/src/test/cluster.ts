import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { promisify } from "node:util";
import { chromium, type Page, request } from "playwright-core";
import type { Schemas } from "../main/shared/schemas";
import { clickButton, TIMEOUT_MS, waitForAssertion, waitForSync, waitForText } from "./pages";
import { unlockAutomatically } from "./passphrase";

interface ClusterFile {
  adminToken: string;
  nodes: { id: string; url: string; pid: number }[];
}

export const runProgram = promisify(execFile);

export function getVariable(name: string): string {
  const value = process.env[name];
  assert(value, `${name} must be set, as TabletAppFaultTest in the cli module does`);
  return value;
}

/** Node processes that a test may stop, back up and restore. */
export class TestCluster {
  readonly rootDirectory = mkdtempSync(join(tmpdir(), "cireda-web-"));
  readonly basePort = Number(getVariable("CIREDA_BASE_PORT"));
  directory = join(this.rootDirectory, "cluster");
  command: [string, ...string[]] = JSON.parse(getVariable("CIREDA_COMMAND"));
  #balancer?: ChildProcess;
  #backupPath = "";
  #backupCount = 0;
  readonly #startTime = new Date().toISOString();

  /** Runs `cireda cluster` with `args` on this cluster. */
  async runCommand(...args: string[]): Promise<string> {
    const [program, ...options] = this.command;
    return (await runProgram(program, [...options, "cluster", ...args, "--dir", this.directory]))
      .stdout;
  }

  async startNodes(...options: string[]): Promise<void> {
    await this.runCommand(
      "start",
      `--base-port=${this.basePort}`,
      "--partitions=2",
      "--heap-mib=512",
      "--memory-budget-mib=64",
      "--timeout=180",
      ...options,
    );
  }

  /** Starts HAProxy at `origin` with the documented configuration. */
  startBalancer(origin: string): void {
    const nodeVariables = this.readClusterFile().nodes.map(({ id, url }) => [
      `CIREDA_${id.toUpperCase()}`,
      new URL(url).host,
    ]);
    this.#balancer = spawn(
      getVariable("CIREDA_HAPROXY"),
      ["-db", "-n", "256", "-f", "../docs/haproxy.cfg"],
      {
        env: {
          ...Object.fromEntries(nodeVariables),
          CIREDA_LISTEN: new URL(origin).host,
          CIREDA_CA: join(this.directory, "ca.pem"),
        },
        stdio: "ignore",
      },
    );
  }

  async deleteNodes(): Promise<void> {
    this.#balancer?.kill();
    await this.runCommand("stop");
    rmSync(this.rootDirectory, { recursive: true, maxRetries: 5 });
  }

  async createBackup(): Promise<void> {
    const output = await this.runCommand("backup", "--node=n1", `b${++this.#backupCount}`);
    this.#backupPath = output.replace(/ +as of .*/s, "");
  }

  /** Starts one node at n1's address, with new certificates and by default new tokens, but the same admin token. */
  async restoreBackup(...options: string[]): Promise<void> {
    await this.runCommand("stop");
    const definition = join(this.directory, "definition.json");
    this.directory += "-restored";
    await this.runCommand(
      "restore",
      "--backup",
      this.#backupPath,
      "--definition",
      definition,
      "--nodes=1",
      `--base-port=${this.basePort}`,
      ...options,
    );
    await this.runCommand("start", "--timeout=180");
    await this.callApi("/v1/admin/restore/confirmation", {});
  }

  readClusterFile(): ClusterFile {
    return JSON.parse(readFileSync(join(this.directory, "cluster.json"), "utf8"));
  }

  async callApi<Reply = Schemas["Registration"]>(
    path: string,
    data?: object,
    {
      method = data ? "POST" : "GET",
      token = this.readClusterFile().adminToken,
    }: { method?: string; token?: string } = {},
  ): Promise<Reply> {
    const client = await request.newContext({ ignoreHTTPSErrors: true, timeout: 0 });
    try {
      const response = await client.fetch(`https://127.0.0.1:${this.basePort}${path}`, {
        method,
        data,
        headers: { Authorization: `Bearer ${token}` },
        failOnStatusCode: true,
      });
      return await response.json();
    } finally {
      await client.dispose();
    }
  }

  /** Enrols a member with an alert, whom the clinician of the same `id` visits. */
  async createCaseload(id: string, name = id): Promise<void> {
    await this.callApi("/v1/sources/lab", { kind: "lab" }, { method: "PUT" });
    const identifiers = [{ sourceId: "lab", patientId: id }];
    await this.callApi("/v1/members", {
      members: [{ memberId: id, name, birthDate: "1950", sex: "female", identifiers }],
    });
    await this.callApi("/v1/visits", {
      visits: [{ visitId: id, clinicianId: id, memberId: id, start: this.#startTime }],
    });
    await this.sendPotassium(id, 1);
  }

  /** Each `revision` supersedes the member's alert. */
  async sendPotassium(patientId: string, revision: number, display?: string): Promise<void> {
    const result = {
      patientId,
      recordId: patientId,
      revision,
      type: "lab",
      system: "http://loinc.org",
      code: "2823-3",
      display,
      value: 6.5 + revision / 100,
      unit: "mmol/L",
      validFrom: this.#startTime,
    };
    const order = {
      patientId,
      recordId: `${patientId}-lisinopril`,
      revision: 1,
      type: "medicationOrder",
      system: "http://www.nlm.nih.gov/research/umls/rxnorm",
      code: "314076",
      validFrom: this.#startTime,
    };
    await this.callApi(
      "/v1/sources/lab/observations",
      { observations: [result, order] },
      await this.callApi<Schemas["Registration"]>("/v1/sources/lab/token"),
    );
  }

  /** Returns the fragment of a sign-in link. */
  async registerDevice(deviceId: string, clinicianId: string): Promise<string> {
    await this.callApi("/v1/devices", { deviceId, clinicianId });
    const { code } = await this.callApi<{ code: string }>("/v1/sign-in-codes", {
      kind: "device",
      id: deviceId,
    });
    return `#code=${code}`;
  }

  /** Returns once a sync that uploads every decision has completed. */
  async signIn(tablet: Page, deviceId: string, clinicianId: string): Promise<void> {
    await tablet.goto("about:blank");
    await tablet.unrouteAll({ behavior: "ignoreErrors" });
    const fragment = await this.registerDevice(deviceId, clinicianId);
    await waitForSync(tablet, () =>
      tablet.goto(`https://127.0.0.1:${this.basePort}/tablet/${fragment}`),
    );
    await waitForText(tablet, `Signed in as ${clinicianId}`);
  }

  async listActions(memberId: string): Promise<Schemas["DecidedAction"][]> {
    return (await this.callApi<Schemas["ActionPage"]>(`/v1/members/${memberId}/actions`)).actions;
  }

  async listNotes(memberId: string): Promise<(string | undefined)[]> {
    return (await this.listActions(memberId)).map(({ note }) => note);
  }
}

/** Starts one node and a browser. Returns a function that opens a new profile. */
export async function launchForRestores(context: TestContext, cluster: TestCluster) {
  const browser = await chromium.launch({
    executablePath: getVariable("CIREDA_CHROMIUM"),
    args: ["--disable-gpu", "--disable-quic"],
  });
  context.after(() => browser.close().finally(() => cluster.deleteNodes()));
  await cluster.startNodes("--nodes=1");
  return async (): Promise<Page> => {
    // Each restore has a new certificate authority.
    const page = await browser.newPage({ ignoreHTTPSErrors: true, serviceWorkers: "block" });
    await unlockAutomatically(page.context());
    page.setDefaultTimeout(TIMEOUT_MS);
    return page;
  };
}

/**
 * Gives `device` an expiry in the near future, and returns once the cluster's time has passed it.
 * `callApi` posts as the admin, or sends a GET without a body.
 */
export async function expireDevice(
  callApi: <Reply>(path: string, body?: object) => Promise<Reply>,
  device: { deviceId: string; clinicianId: string },
): Promise<void> {
  const readTimeMs = async () =>
    Date.parse((await callApi<Schemas["SourceList"]>("/v1/sources")).asOf);
  for (let lifetimeMs = 2000; ; lifetimeMs *= 2) {
    const expiryMs = (await readTimeMs()) + lifetimeMs;
    const expiresAt = new Date(expiryMs).toISOString();
    const isSaved = await callApi("/v1/devices", { ...device, expiresAt }).then(
      () => true,
      // The cluster refuses an expiry that has passed during the request.
      async (error) => ((await readTimeMs()) > expiryMs ? false : Promise.reject(error)),
    );
    if (isSaved) {
      return waitForAssertion(async () =>
        assert((await readTimeMs()) > expiryMs, `the system time is not after ${expiresAt}`),
      );
    }
  }
}

/** Returns a number below `limit` that depends only on `seed`. */
export function drawNumber(seed: string, limit: number): number {
  return createHash("sha256").update(seed).digest().readUInt32BE() % limit;
}

export async function submitDecision(tablet: Page, note: string): Promise<void> {
  await clickButton(tablet, "Accept");
  await tablet.getByLabel("Note (optional)").fill(note);
  await clickButton(tablet, "Confirm accept");
}

/** Returns once the app reports the decision as stored. */
export async function recordDecision(tablet: Page, note: string): Promise<void> {
  await submitDecision(tablet, note);
  await tablet.getByLabel("Note (optional)").waitFor({ state: "detached" });
}
