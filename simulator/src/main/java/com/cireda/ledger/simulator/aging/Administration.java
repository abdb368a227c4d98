package com.cireda.ledger.simulator.aging;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The daily work of reviewers, stewards and operators. */
final class Administration {
  private final Agency agency;
  private final AdminClient admin;
  private @Nullable Split nextSplit;

  Administration(Agency agency, AdminClient admin) {
    this.agency = agency;
    this.admin = admin;
  }

  /** Leaves a tenth of the reviews open. */
  void resolveReviews(List<String> memberIds) throws IOException, InterruptedException {
    TaskGroup.runForEach(
        memberIds,
        16,
        memberId -> {
          for (JsonNode item :
              admin.getAllPages("/v1/reviews?status=open&memberId=" + memberId, "items")) {
            String reviewId = item.required("reviewId").asText();
            if (reviewId.hashCode() % 10 != 0) {
              admin.post(
                  Request.formatPath("/v1/reviews/%s/resolution", reviewId),
                  Map.of("note", "Reviewed with the clinician"));
            }
          }
        });
  }

  /** Merges a duplicate every week, and reverses every fourth merge three days later. */
  void changeIdentities() {
    int day = agency.getDay();
    if (day % 7 == 3) {
      Patient survivor = agency.drawItem(agency.listEpisodes()).patient();
      Patient duplicate = agency.mergeDuplicate("merge-" + day, survivor);
      nextSplit =
          new Split(
              "split-" + day,
              survivor.getMemberId(),
              duplicate.toMember().identifiers(),
              duplicate.getMemberId(),
              "wrong merge");
    } else if (day % 28 == 6 && nextSplit != null) {
      admin.splitMember(nextSplit);
    }
  }

  void rotateSigningKeyIfDue() {
    if (agency.getDay() % 90 == 89) {
      int generation = admin.get("/.well-known/jwks.json").required("generation").asInt();
      admin.post(
          "/v1/admin/signing-keys",
          Map.of("generation", generation + 1, "revokeBefore", generation));
    }
  }
}
