/** The benchmark of how soon a returning train's indexes answer. */
package tideline.lab.bench.query;
