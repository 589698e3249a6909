<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>tideline</groupId><artifactId>tideline</artifactId><version>0.5.1</version></parent>

  <artifactId>tideline-store</artifactId>
  <description>Merged state in RocksDB, bulk apply and snapshots.</description>

  <dependencies>
    <dependency><groupId>tideline</groupId><artifactId>tideline-store-api</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
    <dependency><groupId>net.jqwik</groupId><artifactId>jqwik</artifactId></dependency>
    <dependency><groupId>com.code-intelligence</groupId><artifactId>jazzer-junit</artifactId></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-testkit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- With the optimising compiler, whose reordering may expose a race. -->
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration><argLine>${test.jvm.options}</argLine></configuration>
      </plugin>
    </plugins>
  </build>
</project>
