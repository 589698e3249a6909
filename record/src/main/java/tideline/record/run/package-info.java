/** Runs: stretches of log that are sorted by key, so that a range of keys can be cut out without decoding the rest. */
package tideline.record.run;
