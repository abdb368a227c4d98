package com.cireda.ledger.client.compact;

import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/** The versions that a device has, and that a reply may therefore omit. */
public final class HeldContent {
  public static final HeldContent NONE = new HeldContent(Wire.PackageBundle.getDefaultInstance());

  private final List<ByteString> contents = new ArrayList<>();

  /** {@code expanded} is a result of {@link #expandBundle}. */
  public HeldContent(Wire.PackageBundle expanded) {
    for (Wire.PackageBundle.Entry entry : expanded.getEntriesList()) {
      entry.getVersionsList().forEach(version -> contents.add(version.getPlain()));
    }
  }

  /** Returns the request's {@code held_digests}. */
  public List<Long> computeDigests() {
    MessageDigest sha256 = CompactFormat.createDigest();
    return contents.stream()
        .map(content -> CompactFormat.truncateDigest(sha256.digest(content.toByteArray())))
        .toList();
  }

  /**
   * Returns {@code received} with all content in plain form, so that it can be verified and stored.
   *
   * @throws UncheckedIOException if it names a version that is not held
   */
  public Wire.PackageBundle expandBundle(Wire.PackageBundle received) {
    Wire.PackageBundle.Builder bundle = received.toBuilder();
    for (Wire.PackageBundle.Entry.Builder entry : bundle.getEntriesBuilderList()) {
      for (int index = 0; index < entry.getVersionsCount(); index++) {
        if (entry.getVersions(index).hasHeldIndex()) {
          entry.setVersions(index, getContent(entry.getVersions(index).getHeldIndex()));
        }
      }
    }
    return bundle.build();
  }

  private Wire.Content getContent(int heldIndex) {
    if (Integer.compareUnsigned(heldIndex, contents.size()) >= 0) {
      throw new UncheckedIOException(
          new IOException("held_index " + heldIndex + " is out of range"));
    }
    return Wire.Content.newBuilder().setPlain(contents.get(heldIndex)).build();
  }
}
