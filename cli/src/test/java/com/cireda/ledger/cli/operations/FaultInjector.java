package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.Executables;
import java.nio.file.Path;
import java.util.Map;

/** Makes system calls of a child process fail, through the library {@code failing_io.c}. */
record FaultInjector(Path library) {
  /** Skips the test if no C compiler is installed. */
  static FaultInjector compileLibrary(Path outputDirectory) throws Exception {
    Path library = outputDirectory.resolve("failing_io.so");
    Process compiler =
        new ProcessBuilder(
                Executables.findOrSkipTest("gcc", "cc").toString(),
                "-shared",
                "-fPIC",
                "-o",
                library.toString(),
                Path.of(FaultInjector.class.getResource("failing_io.c").toURI()).toString())
            .start();
    assertThat(compiler.waitFor()).as("the compiler's exit status").isZero();
    return new FaultInjector(library);
  }

  /** The calls of {@code fault} fail on matching paths while {@code trigger} exists. */
  Map<String, String> createEnvironment(FileFault fault, String pathRegex, Path trigger) {
    return Map.of(
        "LD_PRELOAD",
        library.toString(),
        "FAULT_TRIGGER",
        trigger.toString(),
        "FAULT_CALL",
        fault.name(),
        "FAULT_REGEX",
        pathRegex);
  }
}
