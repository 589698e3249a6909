/** Questions and replies about files, relayed between replicas and sent behind records. */
package tideline.files.link;
