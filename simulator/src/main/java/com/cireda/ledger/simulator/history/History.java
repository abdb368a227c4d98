package com.cireda.ledger.simulator.history;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The exchanges of every history file under a directory, in no particular order. Files from several
 * processes and machines merge by being copied there. Bodies stay on disk until they are read.
 */
public final class History implements AutoCloseable {
  static final String SUFFIX = ".history";
  static final int MAGIC = 0x43484933;

  private final Arena arena = Arena.ofShared();
  private final List<Entry> entries = new ArrayList<>();

  /** An attempt whose client times are comparable only to those with the same {@code clockId}. */
  public record Entry(String clockId, Attempt attempt, StoredBody request, StoredBody reply) {}

  /** A body inside a memory-mapped history file. */
  public record StoredBody(Body.Format format, Body.Encoding encoding, MemorySegment bytes) {
    /** Returns the uncompressed content. */
    public byte[] read() {
      return new Body(format, encoding, bytes.toArray(ValueLayout.JAVA_BYTE)).decode();
    }
  }

  private History() {}

  /** Indexes the files under {@code directory}, whose writers must be closed. */
  public static History open(Path directory) {
    var history = new History();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX)).sorted().toList()) {
        history.indexFile(file);
      }
      return history;
    } catch (IOException e) {
      history.close();
      throw new UncheckedIOException("Cannot read history " + directory + ": " + e.getMessage(), e);
    }
  }

  public List<Entry> getEntries() {
    return entries;
  }

  @Override
  public void close() {
    arena.close();
  }

  private void indexFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      MemorySegment content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      var stream = new SegmentStream(content);
      var input = new DataInputStream(stream);
      if (input.readInt() != MAGIC) {
        throw new IOException(file + " is not a history file of this release");
      }
      String clockId = input.readUTF();
      while (input.readBoolean()) {
        Attempt attempt = Exchange.readAttempt(input);
        entries.add(
            new Entry(clockId, attempt, indexBody(input, stream), indexBody(input, stream)));
      }
    } catch (EOFException e) {
      // A missing attempt could have had effects, which would be reported as false violations.
      throw new IOException(file + " is truncated: its writer was not closed", e);
    }
  }

  private static StoredBody indexBody(DataInputStream input, SegmentStream stream)
      throws IOException {
    return new StoredBody(
        Body.Format.valueOf(input.readUTF()),
        Body.Encoding.valueOf(input.readUTF()),
        stream.slice(input.readInt()));
  }

  /** Reads record headers from a mapped file and passes over bodies without copying them. */
  @SuppressWarnings("InputStreamSlowMultibyteRead") // Headers are a few dozen bytes.
  private static final class SegmentStream extends InputStream {
    private final MemorySegment content;
    private long offset;

    SegmentStream(MemorySegment content) {
      this.content = content;
    }

    @Override
    public int read() {
      return offset < content.byteSize() ? content.get(ValueLayout.JAVA_BYTE, offset++) & 0xff : -1;
    }

    MemorySegment slice(int byteCount) throws EOFException {
      if (offset + byteCount > content.byteSize()) {
        throw new EOFException();
      }
      offset += byteCount;
      return content.asSlice(offset - byteCount, byteCount);
    }
  }
}
