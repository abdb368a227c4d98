/** Code systems, the drug table and local code maps: what the codes that sources send mean. */
@NullMarked
package com.cireda.ledger.engine.terminology;

import org.jspecify.annotations.NullMarked;
