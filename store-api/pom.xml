<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>tideline</groupId><artifactId>tideline</artifactId><version>0.5.1</version></parent>

  <artifactId>tideline-store-api</artifactId>
  <description>What the rest of a replica sees of its store.</description>

  <dependencies>
    <dependency><groupId>tideline</groupId><artifactId>tideline-record</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
