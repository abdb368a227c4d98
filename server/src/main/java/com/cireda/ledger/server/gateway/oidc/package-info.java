/** The relying party of OpenID Connect. */
@NullMarked
package com.cireda.ledger.server.gateway.oidc;

import org.jspecify.annotations.NullMarked;
