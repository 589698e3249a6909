<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>tideline</groupId><artifactId>tideline</artifactId><version>0.5.1</version></parent>

  <artifactId>tideline-sync</artifactId>
  <description>The replica and its link protocol. Decides only: it is handed time, randomness, disk and network.</description>

  <dependencies>
    <dependency><groupId>tideline</groupId><artifactId>tideline-log</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-store-api</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-testkit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>com.code-intelligence</groupId><artifactId>jazzer-junit</artifactId></dependency>
  </dependencies>
</project>
