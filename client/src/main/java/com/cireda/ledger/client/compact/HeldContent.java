package com.cireda.ledger.client.compact;

import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/** The versions and the dictionary that a device has, and that a reply may therefore omit. */
public final class HeldContent {
  public static final HeldContent NONE = new HeldContent(Wire.PackageBundle.getDefaultInstance());

  /** Above a version whose 40 facts all have texts and codings of the greatest legal length. */
  private static final int CONTENT_BYTES_MAX = 32 << 20;

  private final List<ByteString> contents = new ArrayList<>();

  /** {@code expanded} is a result of {@link #expandBundle}. */
  public HeldContent(Wire.PackageBundle expanded) {
    for (Wire.PackageBundle.Entry entry : expanded.getEntriesList()) {
      entry.getVersionsList().forEach(version -> contents.add(version.getPlain()));
    }
    if (expanded.hasDictionary()) {
      contents.add(expanded.getDictionary().getPlain());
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
   * @throws UncheckedIOException if a content is malformed
   */
  public Wire.PackageBundle expandBundle(Wire.PackageBundle received) {
    Wire.PackageBundle.Builder bundle = received.toBuilder();
    try (var inflater = new Inflater(true)) {
      if (received.hasDictionary()) {
        bundle.setDictionary(expandContent(received.getDictionary(), new byte[0], inflater));
      }
      byte[] dictionary = bundle.getDictionary().getPlain().toByteArray();
      for (Wire.PackageBundle.Entry.Builder entry : bundle.getEntriesBuilderList()) {
        for (int index = 0; index < entry.getVersionsCount(); index++) {
          entry.setVersions(index, expandContent(entry.getVersions(index), dictionary, inflater));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bundle.build();
  }

  private Wire.Content expandContent(Wire.Content content, byte[] dictionary, Inflater inflater)
      throws IOException {
    if (Integer.compareUnsigned(content.getDictionaryLength(), dictionary.length) > 0
        || (content.hasHeldIndex()
            && Integer.compareUnsigned(content.getHeldIndex(), contents.size()) >= 0)) {
      throw new IOException("a content's dictionary_length or held_index is out of range");
    }
    ByteString plain =
        switch (content.getFormCase()) {
          case PLAIN, FORM_NOT_SET -> content.getPlain();
          case HELD_INDEX -> contents.get(content.getHeldIndex());
          case DEFLATED -> {
            inflater.reset();
            inflater.setDictionary(dictionary, 0, content.getDictionaryLength());
            // A longer content is cut, and then fails its digest.
            yield ByteString.copyFrom(
                new InflaterInputStream(content.getDeflated().newInput(), inflater)
                    .readNBytes(CONTENT_BYTES_MAX));
          }
        };
    return Wire.Content.newBuilder().setPlain(plain).build();
  }
}
