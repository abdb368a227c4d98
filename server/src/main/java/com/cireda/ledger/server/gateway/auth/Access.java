package com.cireda.ledger.server.gateway.auth;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.cireda.ledger.service.transaction.Principal;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The roles that may call a route. A route without roles needs no token. */
public record Access(Set<Role> roles) {
  public static final Access PUBLIC = new Access(Set.of());
  public static final Access ADMIN = of(Role.ADMIN);
  public static final Access ADMIN_OR_STEWARD = of(Role.ADMIN, Role.STEWARD);
  public static final Access ADMIN_OR_AUDITOR = of(Role.ADMIN, Role.AUDITOR);
  public static final Access ANY_USER = of(Role.ADMIN, Role.AUDITOR, Role.STEWARD);

  /** Unlike {@link #ANY_USER}, includes the users who may read no clinical data. */
  public static final Access ANY_SESSION =
      of(Role.ADMIN, Role.AUDITOR, Role.STEWARD, Role.SCHEDULER);

  public static Access of(Role first, Role... others) {
    return new Access(EnumSet.of(first, others));
  }

  public boolean isPublic() {
    return roles.isEmpty();
  }

  /**
   * Makes the checks that need no I/O: a device or source must have the role, and must be the one
   * that the path names. Throws a 403 problem.
   */
  public void checkPrincipal(Principal principal, Map<String, String> pathParameters) {
    if (principal.kind() == Credential.Kind.USER) {
      return;
    }
    checkRole(Credential.newBuilder().setKind(principal.kind()).build());
    String parameter = principal.kind() == Credential.Kind.DEVICE ? "deviceId" : "sourceId";
    if (!principal.id().equals(pathParameters.getOrDefault(parameter, principal.id()))) {
      throw Problem.FORBIDDEN.toException("The token was issued for another " + parameter);
    }
  }

  /** Throws a 403 problem unless the catalog's record of a caller has an accepted role. */
  public void checkRole(Credential caller) {
    Role role =
        switch (caller.getKind()) {
          case DEVICE -> Role.DEVICE;
          case SOURCE -> Role.SOURCE;
          case USER -> Role.valueOf(caller.getRole().name());
          case ACCOUNT, SUBJECT, RESTORE, UNRECOGNIZED -> throw toProblem();
        };
    if (!roles.contains(role)) {
      throw toProblem();
    }
  }

  private ProblemException toProblem() {
    return Problem.FORBIDDEN.toException(
        "This request requires one of the roles " + roles.toString().toLowerCase(Locale.ROOT));
  }
}
