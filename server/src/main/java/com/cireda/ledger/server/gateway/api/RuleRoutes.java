package com.cireda.ledger.server.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.format.RuleChangeJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.rules.RuleService;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;

/** Rule bundles. A request's body is the bundle's YAML text. */
public final class RuleRoutes {
  private final Ledger ledger;
  private final RuleService rules;

  public RuleRoutes(Ledger ledger) {
    this.ledger = ledger;
    rules = ledger.getRules();
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.get("/v1/rules", Access.ANY_USER, this::getActive),
        Route.get("/v1/rules/bundled", Access.ANY_USER, this::getBundled),
        Route.post("/v1/rules/upgrade", Access.ADMIN, this::upgradeBundle),
        Route.post("/v1/rules/validate", Access.ADMIN, this::validateBundle),
        // A preview evaluates up to 50,000 members on this node, so it runs as bulk work.
        Route.post("/v1/rules/preview", Access.ADMIN, this::previewBundle)
            .withPriority(Priority.BACKFILL),
        Route.post("/v1/rules/activate", Access.ADMIN, this::activateBundle));
  }

  private Reply getBundled(Request request) {
    ledger.getAccess().confirmPrincipal(request.getCaller());
    return Reply.ofJson(json -> json.put("bundle", RuleBundles.readBundledSource()));
  }

  private Reply getActive(Request request) {
    return Replies.ofRead(
        rules.getActive(request.getCaller(), Queries.findAsOf(request)),
        (json, bundle) -> {
          json.putSystemTime("activatedAt", bundle.activatedAt());
          json.putObjects("rules", bundle.rules(), RuleRoutes::writeRule);
          json.put("bundle", bundle.text());
        });
  }

  private Reply validateBundle(Request request) {
    List<Rule> compiled = rules.validateBundle(request.getCaller(), decodeText(request));
    return Reply.ofJson(json -> json.putObjects("rules", compiled, RuleRoutes::writeRule));
  }

  private Reply previewBundle(Request request) {
    return Replies.ofPage(
        request,
        "changes",
        rules.previewBundle(request.getCaller(), decodeText(request), Queries.getPage(request)),
        RuleChangeJson::writeChange);
  }

  private Reply activateBundle(Request request) {
    return Replies.ofCommit(
        ledger
            .getRequestServices(request.computeRequestId())
            .rules()
            .activateBundle(
                request.getCaller(),
                decodeText(request),
                Queries.findSystemTime(request, "replaces")));
  }

  private Reply upgradeBundle(Request request) {
    boolean replacesEdits = request.decodeBody(body -> body.getFlag("replace"));
    return Replies.ofCommit(
        ledger
            .getRequestServices(request.computeRequestId())
            .rules()
            .upgradeBundle(request.getCaller(), replacesEdits));
  }

  private static String decodeText(Request request) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(request.getBody())).toString();
    } catch (CharacterCodingException e) {
      throw Problem.INVALID_REQUEST.toException("The body must be UTF-8 text");
    }
  }

  private static void writeRule(JsonWriter json, Rule rule) throws IOException {
    json.put("ruleId", rule.id());
    json.put("ruleVersion", rule.version());
    json.put("title", rule.title());
    json.putEnums("neededKinds", rule.neededKinds());
    json.putStrings("citations", rule.citations());
  }
}
