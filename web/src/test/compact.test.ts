import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { type Bundle, expandBundle, verifyEntry, verifyManifest } from "../main/tablet/bundles";
import { convertReply, encodeRequest, Wire } from "../main/tablet/wire";

function readVectors(name: string) {
  return JSON.parse(readFileSync(`../protocol/src/test/vectors/${name}.json`, "utf8"));
}

const vectors = readVectors("reply");
const keys = [{ ...vectors.keys[0], crv: "Ed25519" }];

function decodeReply(name: string, held: Uint8Array[]) {
  const wire = fromBinary(
    Wire.SyncReplySchema,
    Uint8Array.from(Buffer.from(vectors[name], "base64")),
  );
  assert(wire.bundle);
  return { json: convertReply(wire), bundle: expandBundle(wire.bundle, held) };
}

async function verifyBundle({ header, entries }: Bundle, deviceId = "d-1") {
  const manifest = await verifyManifest(header, keys, deviceId);
  return Promise.all(entries.map((entry) => verifyEntry(entry, manifest)));
}

test("a request encodes to the published vector", () => {
  const { json, compact } = readVectors("request");
  assert.equal(Buffer.from(encodeRequest(json, [])).toString("base64"), compact);
});

test("the published replies verify and decode to their JSON", async () => {
  const full = decodeReply("full", []);
  const held = full.bundle.entries[0]?.versions ?? [];
  for (const { json, bundle } of [full, decodeReply("holdingFirstEntry", held)]) {
    const text = JSON.stringify({ ...json, packages: await verifyBundle(bundle) }, (_, value) =>
      Array.isArray(value) && value.length === 0 ? undefined : value,
    );
    assert.deepEqual(JSON.parse(text), vectors.json);
  }
});

test("a package verifies alone, but not altered or on another device", async () => {
  const {
    header,
    entries: [first, second],
  } = decodeReply("full", []).bundle;
  assert(first && second);
  assert.equal((await verifyBundle({ header, entries: [second] }))[0]?.memberId, "m-2");
  await assert.rejects(
    verifyBundle({ header, entries: [{ ...first, versions: second.versions }] }),
    /signature/,
  );
  await assert.rejects(
    verifyBundle({ header: { ...header, manifest: header.manifest.slice(1) }, entries: [] }),
    /signature/,
  );
  await assert.rejects(verifyBundle({ header, entries: [] }, "d-2"), /issued to device d-1/);
});
