package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.HeldPackages;
import com.cireda.ledger.client.transport.Compression;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads a {@link Wire.IncrementalReply}, which may be truncated. */
public final class IncrementalReplies {
  private static final int HEAD_TAG =
      Wire.IncrementalReply.HEAD_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private IncrementalReplies() {}

  /** A {@link Wire.SyncReply} begins with a number instead. */
  public static boolean isIncremental(byte[] reply) {
    return reply.length > 0 && reply[0] == HEAD_TAG;
  }

  /** Returns the whole fields of {@code received}, which are none unless the head has arrived. */
  public static byte[] decodeTruncated(Reply received) {
    var decoded = new ByteArrayOutputStream();
    var wire = new ByteArrayInputStream(received.wireBody());
    try (InputStream body = received.compressed() ? Compression.openDecoder(wire) : wire) {
      body.transferTo(decoded);
    } catch (IOException _) {
      // The last block is incomplete.
    }
    byte[] bytes = decoded.toByteArray();
    CodedInputStream fields = CodedInputStream.newInstance(bytes);
    int length = 0;
    try {
      while (!fields.isAtEnd() && fields.skipField(fields.readTag())) {
        length = fields.getTotalBytesRead();
      }
    } catch (IOException _) {
      // The last field is incomplete.
    }
    return Arrays.copyOf(bytes, length);
  }

  public static Wire.IncrementalReply parseMessage(byte[] reply) {
    return CompactCodec.parseMessage(
        Wire.IncrementalReply.parser(), UnsafeByteOperations.unsafeWrap(reply));
  }

  /** Lists the renewed and the issued packages of a result of {@link KnownContent#expandReply}. */
  static List<CompactPackage> listPackages(Wire.IncrementalReply reply) {
    var packages = new ArrayList<CompactPackage>();
    Wire.PackageBundle signed = reply.getHead().getRenewal();
    Wire.Manifest manifest =
        CompactCodec.parseMessage(Wire.Manifest.parser(), signed.getManifest());
    for (int index = 0; index < signed.getEntriesCount(); index++) {
      packages.add(
          new CompactPackage(
              signed,
              manifest,
              HeldPackages.applyRenewal(signed.getEntries(index), manifest.getRenewals(index))));
    }
    for (Wire.PackageBundle part : reply.getPackagesList()) {
      if (!part.getManifest().isEmpty()) {
        signed = part;
        manifest = CompactCodec.parseMessage(Wire.Manifest.parser(), part.getManifest());
      }
      packages.add(new CompactPackage(signed, manifest, part.getEntries(0)));
    }
    return packages;
  }
}
