package com.cireda.ledger.simulator.checker;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Groups values by key through temporary files, so that memory holds a few shards at a time. */
final class Shuffle<T extends Shuffle.Item> implements AutoCloseable {
  private final Function<byte[], T> parser;
  private final List<Shard> shards = new ArrayList<>();

  /** A value that can be shuffled. */
  interface Item {
    String getKey();

    byte[] toByteArray();
  }

  private record Shard(Path file, DataOutputStream output) {}

  Shuffle(Function<byte[], T> parser, Path directory, int shardCount) throws IOException {
    this.parser = parser;
    for (int index = 0; index < shardCount; index++) {
      Path file = Files.createTempFile(directory, "shard", ".tmp");
      var compressor =
          new ZstdOutputStreamNoFinalizer(Files.newOutputStream(file), 1).setWindowLog(16);
      shards.add(
          new Shard(file, new DataOutputStream(new BufferedOutputStream(compressor, 32_768))));
    }
  }

  /** Adds {@code value}. Thread-safe. */
  void add(T value) {
    Shard shard =
        shards.get(Math.floorMod((value.getKey().hashCode() * 0x9E3779B9) >>> 8, shards.size()));
    try {
      byte[] bytes = value.toByteArray();
      synchronized (shard) {
        shard.output.writeInt(bytes.length);
        shard.output.write(bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + shard.file, e);
    }
  }

  /** Passes each key and its values to {@code consumer}, in parallel. Ends the adding of values. */
  void forEachGroup(BiConsumer<String, List<T>> consumer) {
    shards.parallelStream().forEach(shard -> readShard(shard).forEach(consumer));
  }

  @Override
  public void close() throws IOException {
    for (Shard shard : shards) {
      shard.output.close();
      Files.delete(shard.file);
    }
  }

  private Map<String, List<T>> readShard(Shard shard) {
    try {
      shard.output.writeInt(-1);
      shard.output.close();
      try (var input =
          new DataInputStream(
              new BufferedInputStream(
                  new ZstdInputStreamNoFinalizer(Files.newInputStream(shard.file))))) {
        Map<String, List<T>> groups = new HashMap<>();
        for (int length; (length = input.readInt()) >= 0; ) {
          T value = parser.apply(input.readNBytes(length));
          groups.computeIfAbsent(value.getKey(), _ -> new ArrayList<>()).add(value);
        }
        return groups;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + shard.file, e);
    }
  }
}
