package com.cireda.ledger.cli.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.terminology.RxNormImporter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.util.zip.GZIPInputStream;

/** Opens an RxNorm release as NLM publishes it, unpacked, or with each file in gzip. */
final class RxNormRelease {
  private RxNormRelease() {}

  static byte[] deriveTable(String release, Path path) throws IOException {
    if (Files.isDirectory(path)) {
      Path directory = Files.isDirectory(path.resolve("rrf")) ? path.resolve("rrf") : path;
      return RxNormImporter.importRelease(release, name -> openFile(directory, name)).toByteArray();
    }
    try (FileSystem archive = FileSystems.newFileSystem(path)) {
      return deriveTable(release, archive.getPath("/"));
    } catch (ProviderNotFoundException e) {
      throw new IOException(path + " is neither a ZIP file nor a directory", e);
    }
  }

  private static BufferedReader openFile(Path directory, String name) throws IOException {
    Path compressed = directory.resolve(name + ".gz");
    return new BufferedReader(
        new InputStreamReader(
            Files.exists(compressed)
                ? new GZIPInputStream(Files.newInputStream(compressed))
                : Files.newInputStream(directory.resolve(name)),
            UTF_8));
  }
}
