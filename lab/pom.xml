<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>tideline</groupId><artifactId>tideline</artifactId><version>0.5.1</version></parent>

  <artifactId>tideline-lab</artifactId>
  <description>Fleet rig, history checker and benchmarks.</description>

  <dependencies>
    <dependency><groupId>tideline</groupId><artifactId>tideline-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-simulator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-testkit</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-rng-sampling</artifactId><version>1.6</version></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId></dependency>
    <dependency><groupId>org.xerial</groupId><artifactId>sqlite-jdbc</artifactId><version>3.53.4.0</version></dependency>
    <dependency><groupId>org.mongodb</groupId><artifactId>mongodb-driver-sync</artifactId><version>5.17.0</version></dependency>
    <dependency>
      <groupId>site.ycsb</groupId><artifactId>core</artifactId><version>0.17.0</version>
      <!-- Only YCSB's JSON exporters need Jackson 1. -->
      <exclusions><exclusion><groupId>org.codehaus.jackson</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-chrome-driver</artifactId><version>4.53.0</version><scope>test</scope></dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-support</artifactId><version>4.53.0</version><scope>test</scope></dependency>
    <dependency><groupId>com.networknt</groupId><artifactId>json-schema-validator</artifactId><version>2.0.8</version><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit-junit6</artifactId></dependency>
  </dependencies>

  <!-- bin/tideline runs what is in target/lib. -->
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <executions>
          <execution>
            <id>default</id>
            <configuration><excludedGroups>timeline</excludedGroups></configuration>
          </execution>
          <execution>
            <!-- These strike by the wall clock, and would find their replicas still starting if they shared the cores. -->
            <id>timeline</id>
            <goals><goal>integration-test</goal><goal>verify</goal></goals>
            <configuration>
              <groups>timeline</groups>
              <forkCount>1</forkCount>
              <summaryFile>${project.build.directory}/failsafe-reports/timeline-summary.xml</summaryFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration><outputDirectory>${project.build.directory}/lib</outputDirectory></configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>libraries</id>
            <phase>prepare-package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <includeScope>runtime</includeScope>
              <stripVersion>true</stripVersion>
              <excludeGroupIds>org.rocksdb,io.netty,io.prometheus,org.bouncycastle,com.github.luben,org.slf4j</excludeGroupIds>
              <excludeArtifactIds>tideline-base,tideline-clock,tideline-record,tideline-log,tideline-store-api,tideline-store,tideline-query,tideline-sync,tideline-files,tideline-server,tideline-client,tideline-cli</excludeArtifactIds>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
