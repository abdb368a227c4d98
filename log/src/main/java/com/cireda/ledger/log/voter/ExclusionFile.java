package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.ExclusionList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The exclusions that bind this node. A run that proceeds on a vouch may reach no witness, so it
 * inherits them from here. By deleting the file, an operator states that the witnesses' processes
 * have ended.
 */
record ExclusionFile(Path path) implements Exclusions.Store {
  List<Exclusion> readExclusions() throws IOException {
    ChecksummedFile stored = ChecksummedFile.readFile(path);
    return stored.isVerified()
        ? ExclusionList.parseFrom(stored.getContent()).getExclusionsList()
        : List.of();
  }

  @Override
  public void saveExclusions(List<Exclusion> exclusions) throws IOException {
    if (exclusions.isEmpty()) {
      Files.deleteIfExists(path);
    } else {
      ChecksummedFile.writeFile(
          path, ExclusionList.newBuilder().addAllExclusions(exclusions).build().toByteArray());
    }
  }
}
