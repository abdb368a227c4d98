package com.cireda.ledger.client.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Checks that a package was signed by the cluster for this device. */
public final class PackageVerifier {
  private PackageVerifier() {}

  /** Verifies the signature, the device and, as of {@code now}, the expiry. */
  public static MemberPackage verifyPackage(
      SignedPackage signed, KeySet keys, String deviceId, Instant now) {
    MemberPackage payload = verifyOrigin(signed, keys, deviceId);
    checkExpiry(payload, now);
    return payload;
  }

  static void checkExpiry(MemberPackage payload, Instant now) {
    if (!now.isBefore(payload.expiresAt())) {
      throw new InvalidPackageException(
          "package " + payload.packageId() + " expired at " + payload.expiresAt());
    }
  }

  /** Verifies the signature and the device. Each entry then needs {@link #isListed}. */
  public static Wire.Manifest verifyManifest(
      Wire.PackageBundle bundle, KeySet keys, String deviceId) {
    byte[] input = CompactFormat.createSigningInput(bundle.getManifest());
    verifyEd25519(input, bundle.getSignature().toByteArray(), bundle.getKeyId(), keys);
    Wire.Manifest manifest;
    try {
      manifest = Wire.Manifest.parseFrom(bundle.getManifest());
    } catch (InvalidProtocolBufferException e) {
      throw new InvalidPackageException("the manifest is malformed");
    }
    if (!deviceId.equals(manifest.getDeviceId())) {
      throw new InvalidPackageException(
          "the packages were issued to device %s, not %s"
              .formatted(manifest.getDeviceId(), deviceId));
    }
    return manifest;
  }

  /** Whether {@code manifest} has the digest of {@code entry}, whose versions are in plain form. */
  public static boolean isListed(Wire.PackageBundle.Entry entry, Wire.Manifest manifest) {
    MessageDigest part = CompactFormat.createDigest();
    MessageDigest whole = CompactFormat.createDigest();
    whole.update(part.digest(entry.getPayload().toByteArray()));
    entry
        .getVersionsList()
        .forEach(version -> whole.update(part.digest(version.getPlain().toByteArray())));
    return manifest.getPackageDigestsList().contains(ByteString.copyFrom(whole.digest()));
  }

  static MemberPackage verifyOrigin(SignedPackage signed, KeySet keys, String deviceId) {
    MemberPackage payload;
    try {
      verifySignature(signed, keys);
      payload = signed.parsePayload();
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw new InvalidPackageException("the package is not a well-formed JWS");
    }
    if (!deviceId.equals(payload.deviceId())) {
      throw new InvalidPackageException(
          "package %s was issued to device %s, not %s"
              .formatted(payload.packageId(), payload.deviceId(), deviceId));
    }
    return payload;
  }

  private static void verifySignature(SignedPackage signed, KeySet keys) {
    if (signed.protectedHeader() == null
        || signed.payload() == null
        || signed.signature() == null) {
      throw new InvalidPackageException("the package needs protected, payload and signature");
    }
    Base64.Decoder base64 = Base64.getUrlDecoder();
    JsonNode header = Json.decode(base64.decode(signed.protectedHeader()), JsonNode.class);
    // RFC 7515 requires refusing a critical extension that the verifier does not implement.
    if (!header.path("alg").asText().equals("EdDSA")
        || !header.path("b64").equals(BooleanNode.FALSE)
        || !header.path("crit").toString().equals("[\"b64\"]")) {
      throw new InvalidPackageException(
          "the protected header must have alg EdDSA, b64 false and crit [b64]");
    }
    byte[] input = (signed.protectedHeader() + "." + signed.payload()).getBytes(UTF_8);
    byte[] signature = base64.decode(signed.signature());
    if (!Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(signature)
        .equals(signed.signature())) {
      throw new InvalidPackageException("the signature is not canonical base64url");
    }
    verifyEd25519(input, signature, header.path("kid").asText(), keys);
  }

  private static void verifyEd25519(byte[] input, byte[] signature, String kid, KeySet keys) {
    byte[] publicKey =
        Base64.getUrlDecoder()
            .decode(
                keys.findKey(kid)
                    .orElseThrow(
                        () -> new InvalidPackageException("kid " + kid + " is not a published key"))
                    .x());
    if (signature.length != Ed25519.SIGNATURE_SIZE
        || publicKey.length != Ed25519.PUBLIC_KEY_SIZE
        || !Ed25519.verify(signature, 0, publicKey, 0, input, 0, input.length)) {
      throw new InvalidPackageException("the signature does not match kid " + kid);
    }
  }
}
