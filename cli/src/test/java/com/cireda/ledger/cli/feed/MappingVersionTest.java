package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MappingVersionTest {
  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void aLowerVersionFailsUntilTheFileIsImportedWithTheCurrentOne() throws IOException {
    feed.createSource("claims");
    importClaim(3, "Claim", "1,2026-03-01,a").requireSuccess();

    assertThat(importClaim(2, "claim", "1,2026-03-02,b").errorOutput()).contains("'version: 3'");
    assertThat(feed.readQuarantine()).hasSize(1);

    importClaim(3, "claim", "1,2026-03-02,b").requireSuccess();
    assertThat(feed.readFactField("@", "code")).containsExactly("b");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void anotherKindOfRecordHasVersionsOfItsOwn() throws IOException {
    feed.createSource("claims");
    importClaim(3, "Claim", "1,2026-03-01,a").requireSuccess();

    importClaim(1, "Visit", "2,2026-03-02,b").requireSuccess();

    assertThat(feed.readFactField("@", "code")).containsExactlyInAnyOrder("a", "b");
  }

  private CommandResult importClaim(int version, String idColumn, String cells) throws IOException {
    String mapping =
        """
        version: %d
        layouts:
          - name: claims
            patientId: $Member
            recordId: $%s
            revisedAt: $Day
            facts: [{type: claim, system: L, code: $Code, validFrom: $Day}]
        """
            .formatted(version, idColumn);
    return feed.runCommand(
        "import",
        "--enroll",
        "--mapping",
        feed.writeFile("mapping.yaml", mapping),
        feed.writeFile("a.csv", "Member,%s,Day,Code\n@,%s\n".formatted(idColumn, cells)));
  }
}
