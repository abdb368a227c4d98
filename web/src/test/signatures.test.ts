import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { test } from "node:test";
import type { Schemas } from "../main/shared/schemas";
import { verifySignature } from "../main/shared/signatures";

test("only the canonical encoding of a signature is accepted", async () => {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const keys = [{ ...publicKey.export({ format: "jwk" }), kid: "k" } as Schemas["Key"]];
  const header = Buffer.from(
    JSON.stringify({ alg: "EdDSA", b64: false, crit: ["b64"], kid: "k" }),
  ).toString("base64url");
  const canonical = sign(null, Buffer.from(`${header}.{}`), privateKey).toString("base64url");
  const verifyVariant = (signature: string) =>
    verifySignature({ protected: header, payload: "{}", signature }, keys);

  await verifyVariant(canonical);
  const withUnusedBit = canonical.slice(0, 85) + String.fromCharCode(canonical.charCodeAt(85) + 1);
  for (const variant of [`${canonical}==`, ` ${canonical}`, withUnusedBit]) {
    await assert.rejects(verifyVariant(variant), /not canonical/);
  }
});
