package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.Executables;
import java.nio.file.Path;
import java.util.Map;

/** Makes system calls of a child process fail or block, through a preloaded library. */
record FaultInjector(Path library) {
  /** Skips the test if no C compiler is installed. */
  static FaultInjector compileLibrary(Path outputDirectory) throws Exception {
    return new FaultInjector(compileSource(outputDirectory, "failing_io"));
  }

  /** Lookups of paths that contain {@code pathPart} block while {@code trigger} exists. */
  static Map<String, String> createHangEnvironment(
      Path outputDirectory, String pathPart, Path trigger) throws Exception {
    return Map.of(
        "LD_PRELOAD",
        compileSource(outputDirectory, "hanging_io").toString(),
        "FAULT_TRIGGER",
        trigger.toString(),
        "FAULT_PATH",
        pathPart);
  }

  private static Path compileSource(Path outputDirectory, String name) throws Exception {
    Path library = outputDirectory.resolve(name + ".so");
    Process compiler =
        new ProcessBuilder(
                Executables.findOrSkipTest("gcc", "cc").toString(),
                "-shared",
                "-fPIC",
                "-o",
                library.toString(),
                Path.of(FaultInjector.class.getResource(name + ".c").toURI()).toString())
            .start();
    assertThat(compiler.waitFor()).as("the compiler's exit status").isZero();
    return library;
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
