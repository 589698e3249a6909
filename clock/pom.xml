<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>tideline</groupId><artifactId>tideline</artifactId><version>0.5.1</version></parent>

  <artifactId>tideline-clock</artifactId>
  <description>Tags, clock maps, lineage, stamps and the verdict. No IO.</description>

  <dependencies>
    <dependency><groupId>tideline</groupId><artifactId>tideline-base</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId></dependency>
    <dependency><groupId>net.jqwik</groupId><artifactId>jqwik</artifactId></dependency>
  </dependencies>
</project>
