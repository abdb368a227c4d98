package com.cireda.ledger.client.compact;

import com.cireda.ledger.client.transport.StreamedReply;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads a {@link Wire.IncrementalReply} as it arrives. It verifies nothing. */
public final class ReplyReader implements AutoCloseable {
  private final StreamedReply reply;
  private Wire.PackageBundle manifestFields = Wire.PackageBundle.getDefaultInstance();

  public ReplyReader(StreamedReply reply) {
    this.reply = reply;
  }

  /** Returns false after status 202. */
  public boolean isComplete() {
    return reply.status() == 200;
  }

  /** Call it first. */
  public Wire.IncrementalReply.Head readHead() {
    return readField(Wire.IncrementalReply.HEAD_FIELD_NUMBER, Wire.IncrementalReply.Head.parser());
  }

  /**
   * Returns the next of the head's {@code package_count} packages, as a bundle with its manifest.
   */
  public Wire.PackageBundle readPackage() {
    Wire.PackageBundle part =
        readField(Wire.IncrementalReply.PACKAGES_FIELD_NUMBER, Wire.PackageBundle.parser());
    if (part.getEntriesCount() != 1) {
      throw new UncheckedIOException(new IOException("an element of packages must have one entry"));
    }
    if (!part.getManifest().isEmpty()) {
      manifestFields = part.toBuilder().clearEntries().build();
    }
    return manifestFields.toBuilder().addEntries(part.getEntries(0)).build();
  }

  @Override
  public void close() {
    try {
      reply.body().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> T readField(int fieldNumber, Parser<T> parser) {
    try {
      T value =
          reply.body().read() == (fieldNumber << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)
              ? parser.parseDelimitedFrom(reply.body())
              : null;
      if (value == null) {
        throw new IOException(
            "the reply lacks field "
                + fieldNumber
                + " of an IncrementalReply; the cluster must have release 0.4.0 or later");
      }
      return value;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
