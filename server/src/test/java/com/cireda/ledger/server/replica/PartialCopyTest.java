package com.cireda.ledger.server.replica;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.StoreException;
import com.cireda.ledger.store.WriteSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialCopyTest {
  private StorageEngine engine;
  private StoreDirectory directory;

  @BeforeEach
  void createDirectory(@TempDir Path root) throws IOException {
    engine = new StorageEngine(64 << 20, 64, () -> {}, root);
    directory = new StoreDirectory(root, engine);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  void aLaterCheckpointOfTheSourceContinuesTheTableFiles() throws IOException {
    try (Store source = engine.createStore(directory.newTemporaryPath())) {
      assertThat(writeAndCopy(source, "n1", 7, 100)).isZero();
      assertThat(writeAndCopy(source, "n2", 8, 100)).isZero();
      assertThat(writeAndCopy(source, "n2", 9, Integer.MAX_VALUE)).isEqualTo(200);
    }

    directory.installStore(0, directory.getPartialCopy(0).root().resolve("n2"));

    try (Store copy = directory.openStore(0)) {
      assertThat(copy.get(Table.SETTINGS, Keys.encode(1L))).containsExactly(7);
      assertThat(copy.get(Table.SETTINGS, Keys.encode(3L))).containsExactly(9);
    }
  }

  @Test
  void aFileOfTheSourcesReplacedStoreIsRejected() throws IOException {
    for (int value = 1; value <= 2; value++) {
      try (Store source = engine.createStore(directory.newTemporaryPath())) {
        assertThat(writeAndCopy(source, "n1", value, Integer.MAX_VALUE) > 0).isEqualTo(value == 2);
      }
    }

    assertThatThrownBy(
            () -> directory.installStore(0, directory.getPartialCopy(0).root().resolve("n1")))
        .isInstanceOf(StoreException.class);
  }

  /** Copies up to {@code maxFileBytes} of each file. Returns the bytes that needed no transfer. */
  private long writeAndCopy(Store source, String sourceId, int value, int maxFileBytes)
      throws IOException {
    long index = source.getState().position().index() + 1;
    var writes = new WriteSet();
    writes.put(Table.SETTINGS, Keys.encode(index), new byte[] {(byte) value});
    source.commit(new Position(index, index), writes);
    Path checkpoint = directory.newTemporaryPath();
    source.createCheckpoint(checkpoint);
    var fileSizes = new HashMap<String, Long>();
    for (Path file : StoreDirectory.listFiles(checkpoint)) {
      fileSizes.put(file.getFileName().toString(), Files.size(file));
    }
    Path target = directory.getPartialCopy(0).prepareDirectory(sourceId, fileSizes);
    long keptBytes = 0;
    for (String name : fileSizes.keySet()) {
      byte[] content = Files.readAllBytes(checkpoint.resolve(name));
      int offset = (int) target.resolve(name).toFile().length();
      Files.write(
          target.resolve(name),
          Arrays.copyOfRange(content, offset, Math.min(content.length, maxFileBytes)),
          CREATE,
          APPEND);
      keptBytes += offset;
    }
    return keptBytes;
  }
}
