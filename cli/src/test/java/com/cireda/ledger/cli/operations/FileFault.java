package com.cireda.ledger.cli.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** What goes wrong with a file: its content is damaged, or one kind of system call on it fails. */
enum FileFault {
  EMPTY,
  TRUNCATE,
  FLIP_BIT,
  FAIL_READS,
  FAIL_WRITES,
  FAIL_SYNCS;

  static final List<FileFault> DAMAGES = List.of(EMPTY, TRUNCATE, FLIP_BIT);

  /** Leaves an empty file as it is. Ignores preallocated zeros when it chooses an offset. */
  void damageFile(Path file, Random random) throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (content.length == 0) {
      return;
    }
    int offset =
        random.nextInt(
            1 + IntStream.range(0, content.length).filter(i -> content[i] != 0).max().orElse(0));
    content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    Files.write(
        file, this == FLIP_BIT ? content : Arrays.copyOf(content, this == EMPTY ? 0 : offset));
  }
}
