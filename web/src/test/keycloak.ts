import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { generateKeyPairSync, type KeyObject, randomUUID } from "node:crypto";
import { once } from "node:events";
import { setTimeout } from "node:timers/promises";
import { getVariable, runProgram } from "./cluster";

const START_TIMEOUT_MS = 600_000;
const PORT = getVariable("CIREDA_KEYCLOAK_PORT");
const ORIGIN = `https://127.0.0.1:${PORT}`;
export const ISSUER = `${ORIGIN}/realms/hospital`;
export const PASSWORD = "test-password";

export async function callKeycloak(path: string, body?: object, method = body ? "POST" : "GET") {
  const grant = await fetch(`${ORIGIN}/realms/master/protocol/openid-connect/token`, {
    method: "POST",
    body: new URLSearchParams({
      grant_type: "password",
      client_id: "admin-cli",
      username: "admin",
      password: PASSWORD,
    }),
  });
  const response = await fetch(`${ORIGIN}/admin/realms${path}`, {
    method,
    headers: {
      Authorization: `Bearer ${(await grant.json()).access_token}`,
      "Content-Type": "application/json",
    },
    body: JSON.stringify(body),
  });
  assert(response.ok, `${path}: status ${response.status}`);
  return response;
}

/** Starts Keycloak with a realm and a client for `appOrigin`. Returns the function that stops it. */
export async function startKeycloak(appOrigin: string): Promise<() => Promise<unknown>> {
  const directory = getVariable("CIREDA_KEYCLOAK_DIRECTORY");
  await runProgram("tar", [
    "-xf",
    getVariable("CIREDA_KEYCLOAK_ARCHIVE"),
    "--strip-components=1",
    "-C",
    directory,
  ]);
  const server = spawn(
    `${directory}/bin/kc.sh`,
    [
      "start-dev",
      "--http-host=127.0.0.1",
      "--http-port=0",
      `--https-port=${PORT}`,
      `--https-certificate-file=${directory}/certificate.pem`,
      `--https-certificate-key-file=${directory}/key.pem`,
    ],
    {
      env: {
        ...process.env,
        KC_BOOTSTRAP_ADMIN_USERNAME: "admin",
        KC_BOOTSTRAP_ADMIN_PASSWORD: PASSWORD,
        JAVA_OPTS_APPEND: "-XX:TieredStopAtLevel=1",
      },
      stdio: ["ignore", 2, 2],
    },
  );
  const exit = once(server, "exit");
  process.on("exit", () => server.kill());
  const groupMapper = {
    name: "groups",
    protocol: "openid-connect",
    protocolMapper: "oidc-group-membership-mapper",
    config: { "claim.name": "groups", "full.path": "false", "id.token.claim": "true" },
  };
  const realm = {
    realm: "hospital",
    enabled: true,
    groups: ["admins", "stewards", "auditors", "schedulers", "clinicians"].map((name) => ({
      name,
    })),
    clients: [
      {
        clientId: "cireda",
        secret: "test-secret",
        redirectUris: [`${appOrigin}/console/`, `${appOrigin}/tablet/`],
        attributes: { "pkce.code.challenge.method": "S256" },
        protocolMappers: [groupMapper],
      },
      {
        clientId: "wiki",
        publicClient: true,
        directAccessGrantsEnabled: true,
        protocolMappers: [
          groupMapper,
          {
            name: "audience",
            protocol: "openid-connect",
            protocolMapper: "oidc-audience-mapper",
            config: {
              "included.client.audience": "cireda",
              "access.token.claim": "true",
              "id.token.claim": "true",
            },
          },
        ],
      },
    ],
  };
  const deadlineMs = Date.now() + START_TIMEOUT_MS;
  while (!(await callKeycloak("").catch(() => false))) {
    assert(Date.now() < deadlineMs && server.exitCode === null, "Keycloak did not start");
    await setTimeout(500);
  }
  await callKeycloak("", realm);
  return () => {
    server.kill("SIGKILL");
    return exit;
  };
}

/** Returns the user's name, and their path in the administration API. */
export async function createUser(role: string, username = `${role}-${randomUUID().slice(0, 8)}`) {
  const { headers } = await callKeycloak("/hospital/users", {
    username,
    firstName: "Test",
    lastName: role,
    email: `${username}@example.org`,
    enabled: true,
    groups: [`${role}s`],
    credentials: [{ type: "password", value: PASSWORD }],
  });
  return { username, path: `/hospital/users/${headers.get("Location")?.split("/").at(-1)}` };
}

/** Makes a new RSA key the one that signs tokens. */
export async function rotateKey(): Promise<{ privateKey: KeyObject; kid: string }> {
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  await callKeycloak("/hospital/components", {
    name: randomUUID(),
    providerId: "rsa",
    providerType: "org.keycloak.keys.KeyProvider",
    config: {
      priority: [String(Date.now())],
      privateKey: [privateKey.export({ type: "pkcs8", format: "pem" })],
    },
  });
  return { privateKey, kid: (await (await callKeycloak("/hospital/keys")).json()).active.RS256 };
}
