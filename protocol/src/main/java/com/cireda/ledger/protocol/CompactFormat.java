package com.cireda.ledger.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** The definitions of {@code sync.proto} that are not messages. */
public final class CompactFormat {
  public static final String MEDIA_TYPE = "application/x-protobuf";
  public static final int DIGEST_BYTES = 32;

  /** No JWS signing input has a zero byte, so one key can sign both. */
  private static final ByteString SIGNING_PREFIX =
      ByteString.copyFromUtf8("cireda.sync.v1.Manifest\0");

  private CompactFormat() {}

  public static byte[] createSigningInput(ByteString manifest) {
    return SIGNING_PREFIX.concat(manifest).toByteArray();
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }

  /** Returns the element of {@code held_digests} for the digest at the start of {@code bytes}. */
  public static long truncateDigest(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }

  /** Returns {@code Manifest.renewed_digest}. */
  public static ByteString digestRenewed(List<Wire.HeldPackage> renewed) {
    MessageDigest digest = createDigest();
    for (Wire.HeldPackage held : renewed) {
      digest.update(held.getPackageIdBytes().asReadOnlyByteBuffer());
      digest.update(
          ByteBuffer.allocate(1 + Long.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putLong(1, held.getContentTag()));
    }
    return ByteString.copyFrom(digest.digest());
  }
}
