package com.cireda.ledger.testing;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Finds the external programs that some tests need. */
public final class Executables {
  private Executables() {}

  /** Returns the first of {@code names} that is installed, or else skips the calling test. */
  public static Path findOrSkipTest(String... names) {
    return Stream.concat(
            Stream.of(System.getenv("PATH").split(File.pathSeparator, -1)), Stream.of("/usr/sbin"))
        .flatMap(entry -> Stream.of(names).map(name -> Path.of(entry, name)))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseGet(() -> abort("The test needs one of " + List.of(names) + " on PATH"));
  }
}
