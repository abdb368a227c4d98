package com.cireda.ledger.log.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.io.file.ChecksummedFile;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis's file of the term and the vote, with a checksum that Ratis reads as a comment. */
public final class TermFile {
  private static final Logger LOG = LoggerFactory.getLogger(TermFile.class);
  private static final String TERM_KEY = "term";
  private static final String VOTE_KEY = "votedFor";

  private final Path file;

  public TermFile(Path segmentDirectory) {
    file = segmentDirectory.resolve("raft-meta");
  }

  public boolean isIntact() throws IOException {
    return readMetadata().isPresent();
  }

  /**
   * Writes the file again, with at least the log's {@code lastTerm}. A lost term and vote make this
   * an old disk, which every restarted voter is assumed to have.
   */
  public void repairFile(long lastTerm) throws IOException {
    Optional<RaftStorageMetadata> stored = readMetadata();
    if (stored.isEmpty() && lastTerm > 0) {
      LOG.warn("{} is damaged or missing; continuing from term {} of the log", file, lastTerm);
    }
    writeMetadata(
        stored
            .filter(metadata -> metadata.getTerm() >= lastTerm)
            .orElse(RaftStorageMetadata.valueOf(lastTerm, null)));
  }

  public void writeMetadata(RaftStorageMetadata metadata) throws IOException {
    var properties = new Properties();
    properties.setProperty(TERM_KEY, Long.toString(metadata.getTerm()));
    properties.setProperty(VOTE_KEY, metadata.getVotedFor().toString());
    var text = new StringWriter();
    properties.store(text, null);
    ChecksummedFile.writeFile(file, text.toString().getBytes(UTF_8));
  }

  /** Returns nothing if the file is missing or damaged, and throws only on an I/O error. */
  public Optional<RaftStorageMetadata> readMetadata() throws IOException {
    var properties = new Properties();
    try {
      properties.load(new StringReader(ChecksummedFile.readFile(file).getText()));
      long term = Long.parseLong(properties.getProperty(TERM_KEY, ""));
      return Optional.ofNullable(properties.getProperty(VOTE_KEY))
          .map(vote -> RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf(vote)));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /**
   * Makes Ratis use this class. Its own writer replaces the file by an empty one on a full disk,
   * and it continues after a failed write with a term and vote that are only in memory.
   */
  void attachToStorage(RaftStorage storage, Consumer<Throwable> failureListener) {
    var replacement =
        new RaftStorageMetadataFile() {
          @Override
          public RaftStorageMetadata getMetadata() throws IOException {
            return readMetadata().orElseThrow(() -> new IOException(file + " is damaged"));
          }

          @Override
          public void persist(RaftStorageMetadata metadata) throws IOException {
            try {
              writeMetadata(metadata);
            } catch (IOException e) {
              failureListener.accept(e);
              throw e;
            }
          }
        };
    try {
      Object owner = storage;
      for (String name : List.of("metaFile", "ref")) {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        owner = field.get(owner);
      }
      AtomicReference.class.getMethod("set", Object.class).invoke(owner, replacement);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis lacks an expected field", e);
    }
  }
}
