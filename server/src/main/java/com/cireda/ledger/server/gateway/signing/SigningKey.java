package com.cireda.ledger.server.gateway.signing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.cireda.ledger.protocol.CompactFormat;
import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.util.Base64;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;

/** One Ed25519 key that signs manifests, and JWS with unencoded payloads (RFC 7797). */
public final class SigningKey {
  private static final String ALGORITHM = "Ed25519";
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  private final PrivateKey privateKey;
  private final String publicKey;
  private final String keyId;
  private final String protectedHeader;
  private final byte[] signingPrefix;

  // Initializing a Signature imports the key into the native library, so instances are reused.
  // Signing never blocks, which bounds the pool by the number of running threads.
  private final Queue<Signature> idleSignatures = new ConcurrentLinkedQueue<>();

  SigningKey(byte[] seed) {
    try {
      privateKey =
          KeyFactory.getInstance(ALGORITHM)
              .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", e);
    }
    // JCA has no operation that computes the public key of a given seed.
    publicKey =
        ENCODER.encodeToString(
            new Ed25519PrivateKeyParameters(seed).generatePublicKey().getEncoded());
    keyId = computeThumbprint(publicKey);
    String header =
        "{\"alg\":\"EdDSA\",\"kid\":\"" + keyId + "\",\"b64\":false,\"crit\":[\"b64\"]}";
    protectedHeader = ENCODER.encodeToString(header.getBytes(US_ASCII));
    signingPrefix = (protectedHeader + ".").getBytes(US_ASCII);
  }

  /** Returns the base64url-encoded public key: the JWK's {@code x}. */
  public String getPublicKey() {
    return publicKey;
  }

  public String getKeyId() {
    return keyId;
  }

  /** Returns the base64url-encoded JWS protected header. */
  public String getProtectedHeader() {
    return protectedHeader;
  }

  /** Returns the base64url-encoded signature of the first {@code length} bytes of a payload. */
  public String sign(byte[] payload, int length) {
    return ENCODER.encodeToString(signBytes(signingPrefix, payload, length));
  }

  public byte[] signManifest(ByteString manifest) {
    return signBytes(CompactFormat.createSigningInput(manifest), new byte[0], 0);
  }

  private byte[] signBytes(byte[] prefix, byte[] payload, int length) {
    try {
      Signature signature = idleSignatures.poll();
      if (signature == null) {
        signature = Signature.getInstance(ALGORITHM, AmazonCorrettoCryptoProvider.INSTANCE);
        signature.initSign(privateKey);
      }
      signature.update(prefix);
      signature.update(payload, 0, length);
      byte[] signed = signature.sign();
      idleSignatures.add(signature);
      return signed;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Signing with key " + keyId + " failed", e);
    }
  }

  /** RFC 7638: the digest of the required JWK members in lexicographic order. */
  private static String computeThumbprint(String publicKey) {
    byte[] jwk =
        ("{\"crv\":\"Ed25519\",\"kty\":\"OKP\",\"x\":\"" + publicKey + "\"}").getBytes(US_ASCII);
    SHA256Digest digest = new SHA256Digest();
    digest.update(jwk, 0, jwk.length);
    byte[] thumbprint = new byte[digest.getDigestSize()];
    digest.doFinal(thumbprint, 0);
    return ENCODER.encodeToString(thumbprint);
  }
}
