// A library is used because it is synchronous: an IndexedDB transaction cannot wait for WebCrypto.
import { chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { base64, utf8 } from "@scure/base";

/** Base64 of the encrypted JSON of a `Value`. */
export type Sealed<Value> = string & { readonly plaintextType?: Value };

function createCipher(storageKey: string, purpose: string) {
  return managedNonce(chacha20poly1305)(base64.decode(storageKey), utf8.decode(purpose));
}

export function sealValue<Value>(value: Value, storageKey: string, purpose: string): Sealed<Value> {
  return base64.encode(
    createCipher(storageKey, purpose).encrypt(utf8.decode(JSON.stringify(value))),
  );
}

/** Returns undefined if another key or `purpose` sealed the value. */
export function unsealValue<Value>(
  sealed: Sealed<Value>,
  storageKey: string,
  purpose: string,
): Value | undefined {
  try {
    return JSON.parse(
      utf8.encode(createCipher(storageKey, purpose).decrypt(base64.decode(sealed))),
    );
  } catch {
    return undefined;
  }
}
