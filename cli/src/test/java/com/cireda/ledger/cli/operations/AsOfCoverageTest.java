package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link ReleasedCasesTest} notices a changed answer only on a route that has a recorded one. */
@Order(SharedCluster.BEFORE_START)
class AsOfCoverageTest {
  private static final String LATEST_RELEASE = "0.5.0";

  @Test
  void everyAsOfRouteHasAnAnswerOfTheLatestRelease(@TempDir Path directory) throws IOException {
    List<AsOfRoute> unansweredRoutes =
        AsOfRoute.listAll(
            new YAMLMapper().readTree(new File("../server/src/main/resources/openapi.yaml")));
    assertThat(unansweredRoutes)
        .map(AsOfRoute::template)
        .contains("/v1/rules/preview", "/v1/events");

    for (ReleasedCase released :
        ReleasedCase.extractAll(ReleasedCase.getKilledArchive(LATEST_RELEASE), directory)) {
      if (!unansweredRoutes.isEmpty()) {
        List<FixtureAnswer> answers = FixtureAnswer.readAll(released.getAnswerFile());
        unansweredRoutes.removeIf(route -> answers.stream().anyMatch(route::isAnsweredBy));
      }
    }

    assertThat(unansweredRoutes).isEmpty();
  }
}
