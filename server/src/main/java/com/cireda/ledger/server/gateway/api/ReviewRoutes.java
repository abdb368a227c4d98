package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.format.ActionJson;
import com.cireda.ledger.server.gateway.format.ExplanationJson;
import com.cireda.ledger.server.gateway.format.VerdictJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.reviews.ReviewService;
import com.cireda.ledger.service.view.AccessReview;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.IncompleteScanReview;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.QueueItem;
import com.cireda.ledger.service.view.ReviewView;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queue of conflicts, undermined actions and unusual access. */
public final class ReviewRoutes {
  private final Ledger ledger;
  private final ReviewService reviews;

  public ReviewRoutes(Ledger ledger) {
    this.ledger = ledger;
    reviews = ledger.getReviews();
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.get("/v1/reviews", Access.ANY_USER, this::listItems),
        Route.get("/v1/reviews/count", Access.ANY_USER, this::countItems),
        Route.post(
            "/v1/reviews/{reviewId}/resolution", Access.ADMIN_OR_STEWARD, this::resolveReview));
  }

  private Reply listItems(Request request) {
    boolean openOnly =
        request
            .findQuery("status", text -> Texts.checkChoice(text, "open", "all").equals("open"))
            .orElse(true);
    Page<QueueItem> page =
        reviews.listReviews(
            request.getCaller(),
            Queries.getFilter(request, "memberId"),
            openOnly,
            Queries.getPage(request));
    return Replies.ofPage(
        request,
        "items",
        page,
        ledger.hasFirstReleaseForm(page.asOf())
            ? ReviewRoutes::writeFirstReleaseItem
            : ReviewRoutes::writeItem);
  }

  private Reply countItems(Request request) {
    long openCount = reviews.countOpenReviews(request.getCaller());
    return Reply.ofJson(json -> json.put("openCount", openCount));
  }

  private Reply resolveReview(Request request) {
    String reviewId = request.getPathParameter("reviewId", ActionJson::checkReference);
    ReviewResolution choice =
        request.decodeBody(body ->
            ReviewResolution.newBuilder()
                .setNote(body.get("note", Texts::checkReason))
                .setFileUnder(body.find("fileUnder", Texts::checkIdentifier).orElse(""))
                .setRecordId(body.find("recordId", ActionJson::checkReference).orElse(""))
                .setDiscard(body.getFlag("discard"))
                .build());
    return Replies.ofCommit(
        ledger
            .getRepeatableServices(request.computeRequestId())
            .reviews()
            .resolveReview(
                request.getCaller(), reviewId, choice, Queries.findSystemTime(request, "asOf")));
  }

  private static void writeItem(JsonWriter json, QueueItem item) throws IOException {
    switch (item) {
      case ExplainedReview explained -> writeActionReview(json, explained);
      case AccessReview access -> writeAccessReview(json, access);
      case IncompleteScanReview scan -> {
        writeSubject(
            json,
            scan.reviewId(),
            scan.member(),
            ReviewItem.Cause.INCOMPLETE_SCAN,
            scan.systemTime());
        writeResolution(json, scan.resolution());
      }
    }
  }

  private static void writeFirstReleaseItem(JsonWriter json, QueueItem queued) throws IOException {
    ReviewView item = ((ExplainedReview) queued).review();
    json.put("reviewId", item.reviewId());
    json.put("memberId", item.action().getMemberId());
    json.put("cause", item.cause());
    json.putSystemTime("systemTime", item.systemTime());
    json.putObjectOrNull("action", item.action(), VerdictJson::writeAction);
    writeResolution(json, item.resolution());
  }

  private static void writeActionReview(JsonWriter json, ExplainedReview explained)
      throws IOException {
    ReviewView item = explained.review();
    json.put("reviewId", item.reviewId());
    ExplanationJson.writeReview(json, explained);
    json.putObjectOrNull("action", item.action(), VerdictJson::writeAction);
    if (item.omittedCount() > 0) {
      json.put("omittedCount", item.omittedCount());
    }
    writeResolution(json, item.resolution());
  }

  private static void writeSubject(
      JsonWriter json, String reviewId, Member member, ReviewItem.Cause cause, long systemTime)
      throws IOException {
    json.put("reviewId", reviewId);
    json.put("memberId", member.getMemberId());
    json.put("memberName", member.getDemographics().getName());
    json.put("cause", cause);
    json.putSystemTime("systemTime", systemTime);
  }

  private static void writeAccessReview(JsonWriter json, AccessReview item) throws IOException {
    writeSubject(
        json, item.reviewId(), item.member(), ReviewItem.Cause.UNUSUAL_ACCESS, item.systemTime());
    json.putObject(
        "access",
        _ -> {
          json.put("deviceId", item.deviceId());
          json.put("clinicianId", item.clinicianId());
          json.put("reason", item.reason());
          json.put("accessCount", item.accessCount());
        });
    writeResolution(json, item.resolution());
  }

  private static void writeResolution(JsonWriter json, @Nullable ReviewResolution saved)
      throws IOException {
    json.putObjectOrNull("resolution", saved, ExplanationJson::writeResolution);
  }
}
