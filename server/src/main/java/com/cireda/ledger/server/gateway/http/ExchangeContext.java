package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.service.transaction.Principal;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What every exchange needs from the node.
 *
 * @param authenticator maps a principal to its current credential, or throws; it may block
 * @param isCached whether a principal's credential can be read without the store
 * @param isRevoked whether this node already knows that a principal is revoked; it caches the
 *     credential, and does not wait for the log
 */
public record ExchangeContext(
    Tokens tokens,
    Function<Principal, Credential> authenticator,
    Predicate<Principal> isCached,
    Predicate<Principal> isRevoked,
    Predicate<Route> readiness,
    Supplier<String> refusalDetail,
    BooleanSupplier hasSlowLink,
    Admission admission,
    Function<Priority, Executor> workers,
    MeterRegistry meters) {}
