// Libraries are used because they are synchronous: an IndexedDB transaction cannot wait for WebCrypto.
import { decode, encode } from "@msgpack/msgpack";
import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { managedNonce, randomBytes } from "@noble/ciphers/utils.js";
import { scryptAsync } from "@noble/hashes/scrypt.js";
import { base64, utf8 } from "@scure/base";

const KEY_BYTES = 32;
/** Each attempt at a passphrase takes 128 MiB. */
const SCRYPT_OPTIONS = { N: 2 ** 17, r: 8, p: 1, dkLen: KEY_BYTES };

/** The encrypted MessagePack of a `Value`, which may have byte arrays, but no Map or bigint. */
export type Sealed<Value> = Uint8Array & { readonly plaintextType?: Value };

function createCipher(key: string, purpose: string) {
  return managedNonce(xchacha20poly1305)(base64.decode(key), utf8.decode(purpose));
}

export function generateKey(): string {
  return base64.encode(randomBytes(KEY_BYTES));
}

export async function derivePassphraseKey(passphrase: string, salt: string): Promise<string> {
  return base64.encode(await scryptAsync(passphrase.normalize("NFKC"), salt, SCRYPT_OPTIONS));
}

export function sealValue<Value>(value: Value, key: string, purpose: string): Sealed<Value> {
  return createCipher(key, purpose).encrypt(encode(value, { ignoreUndefined: true }));
}

/** Returns undefined if an argument is missing, or another key or `purpose` sealed the value. */
export function unsealValue<Value>(
  sealed: Sealed<Value> | undefined,
  key: string | undefined,
  purpose: string,
): Value | undefined {
  try {
    return sealed && key
      ? (decode(createCipher(key, purpose).decrypt(sealed)) as Value)
      : undefined;
  } catch {
    return undefined;
  }
}
