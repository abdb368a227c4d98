package com.cireda.ledger.server.replica;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.server.transport.wire.ServedDigest;
import com.cireda.ledger.server.transport.wire.ServedDigestMap;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last digest with which each store has served. A replay must reach it again, which checks the
 * replay without another replica. The file is not synced: an older record checks fewer entries.
 */
final class ServedDigests {
  static final String FILE_NAME = "digests";

  private static final Logger LOG = LoggerFactory.getLogger(ServedDigests.class);

  private final Path path;
  private volatile ServedDigestMap digests = ServedDigestMap.getDefaultInstance();

  ServedDigests(Path storesDirectory) {
    path = storesDirectory.resolve(FILE_NAME);
    try {
      ChecksummedFile stored = ChecksummedFile.readFile(path);
      if (stored.isVerified()) {
        digests = ServedDigestMap.parseFrom(stored.getContent());
      }
    } catch (IOException e) {
      LOG.warn("Cannot read {}, so only other replicas check the replay: {}", path, e.toString());
    }
  }

  ServedDigest getDigest(int storeId) {
    return digests.getStoresOrDefault(storeId, ServedDigest.getDefaultInstance());
  }

  /** One thread calls this periodically. */
  void recordDigests(List<Replica> replicas) throws IOException {
    ServedDigestMap.Builder next = digests.toBuilder();
    for (Replica replica : replicas) {
      DigestHistory history = replica.getDigests();
      next.putStores(
          replica.getStoreId(),
          replica.isServing() ? history.describeLatest() : history.getServedDigest());
    }
    if (!next.build().equals(digests)) {
      digests = next.build();
      // Overwriting needs no free space.
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        file.write(ChecksummedFile.encode(digests.toByteArray()));
        file.setLength(file.getFilePointer());
      }
    }
  }
}
