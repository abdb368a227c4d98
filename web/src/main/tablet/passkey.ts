// Keeps the passphrase's key under a secret that only a passkey can compute (WebAuthn's PRF extension).
import { randomBytes } from "@noble/ciphers/utils.js";
import { base64, utf8 } from "@scure/base";
import { type Sealed, sealValue, unsealValue } from "../shared/sealing";

const PURPOSE = "passphraseKey";
const PRF_INPUT = { eval: { first: utf8.decode("cireda-tablet-unlock") as BufferSource } };

export interface Passkey {
  credentialId: string;
  passphraseKey: Sealed<string>;
}

/** A passkey belongs to a DNS name. */
export function arePasskeysAvailable(): boolean {
  return "PublicKeyCredential" in globalThis && !/^[\d.]+$|:/.test(location.hostname);
}

/** No server verifies a signature, so the challenges and the user handle are only random. */
function generateBytes(): BufferSource {
  return randomBytes(32) as BufferSource;
}

function reportRefusal(cause: unknown): never {
  throw new Error("The passkey was not confirmed.", { cause });
}

function readSecret(credential: Credential | null): string | undefined {
  const output = (credential as PublicKeyCredential | null)?.getClientExtensionResults().prf
    ?.results?.first;
  return output && base64.encode(new Uint8Array(output as ArrayBuffer));
}

async function requestSecret(credentialId: string): Promise<string | undefined> {
  const publicKey: PublicKeyCredentialRequestOptions = {
    challenge: generateBytes(),
    allowCredentials: [{ type: "public-key", id: base64.decode(credentialId) as BufferSource }],
    userVerification: "required",
    extensions: { prf: PRF_INPUT },
  };
  return readSecret(await navigator.credentials.get({ publicKey }).catch(reportRefusal));
}

export async function createPasskey(clinicianId: string, passphraseKey: string): Promise<Passkey> {
  const publicKey: PublicKeyCredentialCreationOptions = {
    challenge: generateBytes(),
    rp: { name: "Cireda Ledger" },
    user: { id: generateBytes(), name: clinicianId, displayName: clinicianId },
    // ES256 and RS256.
    pubKeyCredParams: [-7, -257].map((alg) => ({ type: "public-key", alg })),
    authenticatorSelection: { residentKey: "preferred", userVerification: "required" },
    extensions: { prf: PRF_INPUT },
  };
  const credential = (await navigator.credentials
    .create({ publicKey })
    .catch(reportRefusal)) as PublicKeyCredential;
  const credentialId = base64.encode(new Uint8Array(credential.rawId));
  // Most security keys compute the secret only in an assertion.
  const secret =
    credential.getClientExtensionResults().prf?.enabled &&
    (readSecret(credential) ?? (await requestSecret(credentialId)));
  if (!secret) {
    throw new Error("This passkey cannot encrypt data. Use another one, or only the passphrase.");
  }
  return { credentialId, passphraseKey: sealValue(passphraseKey, secret, PURPOSE) };
}

/** Asks the user to confirm `passkey`, and returns the key that it keeps. Needs no connection. */
export async function openPasskey(passkey: Passkey): Promise<string | undefined> {
  return unsealValue(passkey.passphraseKey, await requestSecret(passkey.credentialId), PURPOSE);
}
