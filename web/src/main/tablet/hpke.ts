// The sender of RFC 9180 with X25519, HKDF-SHA256 and ChaCha20-Poly1305. It is synchronous, so that
// an action is sealed in the transaction that stores it.
import { chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { x25519 } from "@noble/curves/ed25519.js";
import { expand, extract } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64, utf8 } from "@scure/base";

const KEM_PREFIX = "HPKE-v1KEM\x00\x20";
const SUITE_PREFIX = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x03";
const EMPTY = new Uint8Array();

function extractKey(label: string, input: Uint8Array, salt?: Uint8Array): Uint8Array {
  return extract(sha256, concatBytes(utf8.decode(label), input), salt);
}

function expandKey(label: string, key: Uint8Array, context: Uint8Array, length: number) {
  return expand(
    sha256,
    key,
    concatBytes(Uint8Array.of(0, length), utf8.decode(label), context),
    length,
  );
}

/** Keys and the result are base64. Without `authorKey`, the pre-shared key, the mode is base. */
export function sealToCluster(
  purpose: "action" | "packages",
  content: object,
  deviceId: string,
  sealingKey: string,
  authorKey = "",
): string {
  const recipient = base64.decode(sealingKey);
  const { secretKey, publicKey } = x25519.keygen();
  const sharedSecret = expandKey(
    `${KEM_PREFIX}shared_secret`,
    extractKey(`${KEM_PREFIX}eae_prk`, x25519.getSharedSecret(secretKey, recipient)),
    concatBytes(publicKey, recipient),
    32,
  );
  const context = concatBytes(
    Uint8Array.of(authorKey ? 1 : 0),
    extractKey(`${SUITE_PREFIX}psk_id_hash`, authorKey ? utf8.decode("author") : EMPTY),
    extractKey(`${SUITE_PREFIX}info_hash`, utf8.decode(`${purpose}:${deviceId}`)),
  );
  const secret = extractKey(`${SUITE_PREFIX}secret`, base64.decode(authorKey), sharedSecret);
  const cipher = chacha20poly1305(
    expandKey(`${SUITE_PREFIX}key`, secret, context, 32),
    expandKey(`${SUITE_PREFIX}base_nonce`, secret, context, 12),
  );
  return base64.encode(
    concatBytes(publicKey, cipher.encrypt(utf8.decode(JSON.stringify(content)))),
  );
}
